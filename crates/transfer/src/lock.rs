//! A version's retention and legal hold.

use hyper::{HeaderMap, Method};
use time::format_description::well_known::Rfc3339;
use time::{Duration, OffsetDateTime};

use crate::bucket::{Bucket, Request};
use crate::error::{Error, Result, Side};
use crate::headers::text;
use crate::listing::parse_time;
use crate::xml::Element;

const MODE: &str = "x-amz-object-lock-mode";
const UNTIL: &str = "x-amz-object-lock-retain-until-date";
const HOLD: &str = "x-amz-object-lock-legal-hold";
const BYPASS: &str = "x-amz-bypass-governance-retention";

#[derive(Clone, Default, PartialEq)]
pub struct Lock {
    /// The mode and the date, rounded up to a second. `None` once it has ended, as no store takes a past date.
    retention: Option<(String, String)>,
    is_held: bool,
}

impl Lock {
    /// It is asked for, as the headers of a get leave it out in silence for a key that may not see it.
    pub async fn read(bucket: &Bucket, key: &str, id: Option<&str>) -> Result<Self> {
        let read = |name| async move {
            let request = Request::new(Method::GET, key).query(name, "").version(id);
            match bucket.document(request).await {
                Err(error) if error.has_code("NoSuchObjectLockConfiguration") => {
                    Ok(Element::default())
                }
                answer => answer,
            }
        };
        let (retention, hold) = tokio::try_join!(read("retention"), read("legal-hold"))?;
        let [mode, until] = ["Mode", "RetainUntilDate"].map(|it| retention.text(it));
        Self::of(bucket.side, [mode, until, hold.text("Status")])
    }

    /// From headers that are known to leave nothing out.
    pub fn in_headers(side: Side, headers: &HeaderMap) -> Result<Self> {
        Self::of(side, [MODE, UNTIL, HOLD].map(|it| text(headers, it)))
    }

    fn of(side: Side, [mode, until, hold]: [&str; 3]) -> Result<Self> {
        let mut lock = Self { retention: None, is_held: hold == "ON" };
        if let "GOVERNANCE" | "COMPLIANCE" = mode {
            let malformed = || Error::malformed(side, "the date of a retention");
            let until = parse_time(until).map_err(|_| malformed())?;
            let until = until.saturating_add(Duration::SECOND - Duration::NANOSECOND);
            let until = OffsetDateTime::from_unix_timestamp(until.unix_timestamp());
            let until = until.map_err(|_| malformed())?;
            if until > OffsetDateTime::now_utc() {
                let until = until.format(&Rfc3339).map_err(|_| malformed())?;
                lock.retention = Some((mode.into(), until));
            }
        }
        Ok(lock)
    }

    /// The same with governance in place of compliance, so that an owner can still delete the version.
    pub fn revocable(&self) -> Self {
        let retention = self.retention.clone().map(|(_, until)| ("GOVERNANCE".into(), until));
        Self { retention, ..*self }
    }

    /// Makes `request` create an object with this lock.
    pub fn apply(&self, mut request: Request) -> Result<Request> {
        if let Some((mode, until)) = &self.retention {
            request = request.header(MODE, mode)?.header(UNTIL, until)?;
        }
        if self.is_held { request.header(HOLD, "ON") } else { Ok(request) }
    }

    /// Gives this lock to a version that has the lock `old`.
    pub async fn replace(&self, old: &Self, bucket: &Bucket, key: &str, id: &str) -> Result<()> {
        let put = |name| Request::new(Method::PUT, key).query(name, "").version(Some(id));
        if self.retention != old.retention {
            let fields = self.retention.as_ref().map_or_else(String::new, |(mode, until)| {
                format!("<Mode>{mode}</Mode><RetainUntilDate>{until}</RetainUntilDate>")
            });
            let put = put("retention").header(BYPASS, true)?;
            let put = put.xml(format!("<Retention>{fields}</Retention>"))?;
            bucket.send(put).await.map_err(blame_the_lock)?;
        }
        if self.is_held != old.is_held {
            let status = if self.is_held { "ON" } else { "OFF" };
            let hold = format!("<LegalHold><Status>{status}</Status></LegalHold>");
            bucket.send(put("legal-hold").xml(hold)?).await.map_err(blame_the_lock)?;
        }
        Ok(())
    }
}

/// Makes a delete pass the locks that an owner can lift.
pub fn lift(delete: Request) -> Result<Request> {
    delete.header(BYPASS, true)?.header("x-cairn-lift-legal-hold", true)
}

/// A refusal that concerns one version, and need not end the run.
pub fn blame_the_lock(error: Error) -> Error {
    if !error.has_code("AccessDenied") {
        return error;
    }
    Error::Object(format!("{error}: its copy is locked for compliance, or the key is no owner"))
}
