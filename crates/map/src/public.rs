//! How public a bucket is.

use serde::{Deserialize, Serialize};

/// What anybody may do with a bucket, even without a key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Public {
    /// Nothing.
    #[default]
    No,
    /// Get the objects whose names they know.
    Unlisted,
    /// List them too.
    Listed,
}

/// From whether its ACL is `public-read`.
impl From<bool> for Public {
    fn from(public_read: bool) -> Self {
        if public_read { Self::Listed } else { Self::No }
    }
}

impl std::str::FromStr for Public {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}
