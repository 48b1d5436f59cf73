//! What an operator allows one access key.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// The most that a key may ask of each node in a second.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    /// Requests of any kind.
    pub requests: Option<NonZeroU64>,
    /// Bytes in both directions, with the headers.
    pub bytes: Option<NonZeroU64>,
}

impl Limit {
    /// As the map holds it. No limit is no text.
    pub fn to_text(self) -> String {
        match self == Self::default() {
            true => String::new(),
            false => serde_json::to_string(&self).expect("plain data always encodes"),
        }
    }

    /// Reads what [`to_text`](Self::to_text) gave.
    pub fn from_text(text: &str) -> Self {
        serde_json::from_str(text).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_text_keeps_its_meaning() {
        let limit = Limit { requests: NonZeroU64::new(5), bytes: None };
        assert_eq!(limit.to_text(), r#"{"requests":5,"bytes":null}"#);
        assert_eq!(Limit::from_text(&limit.to_text()), limit);
        assert_eq!(Limit::default().to_text(), "");
    }
}
