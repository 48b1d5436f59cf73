//! Durations and sizes, as settings and command lines give them. What has two readings is refused.

use std::time::Duration;

use bytesize::ByteSize;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// A capacity that is under this and has no unit was surely not meant in bytes.
const LEAST_BARE_BYTES: u64 = 1 << 16;

/// Reads `90s`, `10m` or `1h 30m`.
pub fn duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!(
            "the M in {text:?} could mean minutes or months; write `min` or `months`"
        ));
    }
    humantime::parse_duration(text)
        .map_err(|error| format!("{text:?} is not a time like 90s, 10m or 7d: {error}"))
}

/// Reads `4096`, `64MiB` or `16TB`.
pub fn size(text: &str) -> Result<ByteSize, String> {
    let size = text.parse().map_err(|_| format!("{text:?} is not a size like 64MiB or 16TB"))?;
    let unit = text.trim_matches(|it: char| !it.is_alphabetic());
    let prefix = unit.get(..1).unwrap_or_default().to_uppercase();
    let doubt = match unit {
        "b" | "B" => return Ok(size),
        _ if unit.len() == 1 => "powers of 1,000 or of 1,024",
        _ if unit.starts_with(char::is_uppercase) && unit.ends_with('b') => "bits or bytes",
        _ => return Ok(size),
    };
    Err(format!("the {unit} in {text:?} could mean {doubt}; write `{prefix}iB` or `{prefix}B`"))
}

/// The same for the size of a disk or a cache, or for a rate, where `16` is a mistake.
pub fn capacity(text: &str) -> Result<ByteSize, String> {
    let size = size(text)?;
    if !text.contains(char::is_alphabetic) && (1..LEAST_BARE_BYTES).contains(&size.0) {
        return Err(format!(
            "{text} has no unit, and is too little in bytes; write it like {text}MiB"
        ));
    }
    Ok(size)
}

/// For `#[serde(deserialize_with)]`: a [`duration`].
pub fn some_duration<'a, D: Deserializer<'a>>(setting: D) -> Result<Option<Duration>, D::Error> {
    duration(&text(setting)?).map(Some).map_err(D::Error::custom)
}

/// For `#[serde(deserialize_with)]`: a [`capacity`].
pub fn some_capacity<'a, D: Deserializer<'a>>(setting: D) -> Result<Option<ByteSize>, D::Error> {
    capacity(&text(setting)?).map(Some).map_err(D::Error::custom)
}

fn text<'a, D: Deserializer<'a>>(setting: D) -> Result<String, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "write a number and its unit, in quotes")]
    enum Written {
        Number(u64),
        Text(String),
    }
    Ok(match Written::deserialize(setting)? {
        Written::Number(number) => number.to_string(),
        Written::Text(text) => text,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_has_one_reading_or_is_refused() {
        for (text, seconds) in
            [("10m", 600), ("10min", 600), ("1h 30m", 5400), ("7d", 604_800), ("1month", 2_630_016)]
        {
            assert_eq!(duration(text), Ok(Duration::from_secs(seconds)));
        }
        for text in ["10M", "10 M", "1h30M", "1M30s", "1.5M"] {
            assert!(duration(text).unwrap_err().contains("minutes or months"), "{text}");
        }
        for text in ["10", "", "-1s", "10MS", "1,5h", "99999999999999999999y"] {
            assert!(duration(text).unwrap_err().contains("like 90s"), "{text}");
        }
    }

    #[test]
    fn a_size_has_one_reading_or_is_refused() {
        for (text, bytes) in [
            ("64MiB", 64 << 20),
            ("64 mib", 64 << 20),
            ("4Gi", 4 << 30),
            ("1.5GB", 1_500_000_000),
            ("2kb", 2000),
            ("16B", 16),
            ("0", 0),
            ("268435456", 256 << 20),
        ] {
            assert_eq!(capacity(text), Ok(ByteSize(bytes)), "{text}");
        }
        for (text, complaint) in [
            ("16G", "1,024; write `GiB` or `GB`"),
            ("512 m", "1,024; write `MiB` or `MB`"),
            ("100Mb", "bits or bytes"),
            ("1Gib", "bits or bytes"),
            ("16", "has no unit"),
            ("1,5GiB", "is not a size"),
            ("4é", "is not a size"),
            ("", "is not a size"),
        ] {
            assert!(capacity(text).unwrap_err().contains(complaint), "{text}");
        }
        assert_eq!(size("4096"), Ok(ByteSize(4096)));
    }
}
