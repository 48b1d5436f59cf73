//! Refusing XML that `s3s` would take for something other than what it says.

use memchr::memmem;
use quick_xml::Reader;
use quick_xml::events::attributes::Attribute;
use quick_xml::events::{BytesDecl, BytesStart, Event};
use s3s::{S3Error, S3Result, s3_error};

/// More than any request needs.
const MAX_DEPTH: usize = 16;

/// An element's name, and those of the elements that it may hold.
type Container = (&'static str, &'static [&'static str]);

/// For each document, its root and then its lists. One name may mean different things under two roots.
///
/// `s3s` skips all else in these, and so would leave a part that is misspelled out of its object. In a
/// lifecycle rule it skips text, and would apply `<Filter>a/</Filter>` to all.
const DOCUMENTS: &[&[Container]] = &[
    &[("AccessControlPolicy", &["AccessControlList", "Owner"]), ("AccessControlList", &["Grant"])],
    &[("CORSConfiguration", &["CORSRule"])],
    &[("CompleteMultipartUpload", &["Part"])],
    &[("CreateBucketConfiguration", &["Bucket", "Location", "LocationConstraint"])],
    &[("Delete", &["Object", "Quiet"])],
    &[("LegalHold", &["Status"])],
    &[
        ("LifecycleConfiguration", &["Rule"]),
        (
            "Rule",
            &[
                "AbortIncompleteMultipartUpload",
                "Expiration",
                "Filter",
                "ID",
                "NoncurrentVersionExpiration",
                "NoncurrentVersionTransition",
                "Prefix",
                "Status",
                "Transition",
            ],
        ),
        ("Filter", &["And", "ObjectSizeGreaterThan", "ObjectSizeLessThan", "Prefix", "Tag"]),
        ("And", &["ObjectSizeGreaterThan", "ObjectSizeLessThan", "Prefix", "Tag"]),
    ],
    &[
        (
            "NotificationConfiguration",
            &[
                "CloudFunctionConfiguration",
                "EventBridgeConfiguration",
                "QueueConfiguration",
                "TopicConfiguration",
            ],
        ),
        ("QueueConfiguration", &["Event", "Filter", "Id", "Queue"]),
        ("Filter", &["S3Key"]),
        ("S3Key", &["FilterRule"]),
        ("FilterRule", &["Name", "Value"]),
    ],
    &[("ObjectLockConfiguration", &["ObjectLockEnabled", "Rule"]), ("Rule", &["DefaultRetention"])],
    &[("OwnershipControls", &["Rule"]), ("Rule", &["ObjectOwnership"])],
    &[(
        "PublicAccessBlockConfiguration",
        &["BlockPublicAcls", "BlockPublicPolicy", "IgnorePublicAcls", "RestrictPublicBuckets"],
    )],
    &[
        ("ReplicationConfiguration", &["Role", "Rule"]),
        ("Filter", &["And", "Prefix", "Tag"]),
        ("And", &["Prefix", "Tag"]),
    ],
    &[("Retention", &["Mode", "RetainUntilDate"])],
    &[("ServerSideEncryptionConfiguration", &["Rule"])],
    &[("Tagging", &["TagSet"]), ("TagSet", &["Tag"])],
    &[("VersioningConfiguration", &["MfaDelete", "Status"])],
];

/// `s3s` reads only their leading digits, and so would take `5e3` for 5.
const NUMBERS: [&str; 11] = [
    "Days",
    "DaysAfterInitiation",
    "MaxAgeSeconds",
    "NewerNoncurrentVersions",
    "NoncurrentDays",
    "ObjectSizeGreaterThan",
    "ObjectSizeLessThan",
    "PartNumber",
    "Priority",
    "Size",
    "Years",
];

/// Amazon's SDKs have given a list of parts either name, and `s3s` knows only one. A tag may end
/// with a space, so the new name takes the old one's room.
pub fn rename_list_of_parts(xml: &mut [u8]) {
    const OLD: &[u8] = b"CompletedMultipartUpload";
    for at in [memmem::find(xml, OLD), memmem::rfind(xml, OLD)].into_iter().flatten() {
        if xml[..at].ends_with(b"<") || xml[..at].ends_with(b"</") {
            xml[at..at + OLD.len()].copy_from_slice(b"CompleteMultipartUpload ");
        }
    }
}

/// Whether the elements are those of the operation is left to `s3s`.
pub fn check(xml: &[u8]) -> S3Result<()> {
    let mut reader = Reader::from_reader(xml);
    reader.config_mut().expand_empty_elements = true;
    // For each open element, the container that it is, if any.
    let mut open: Vec<Option<Container>> = Vec::new();
    let (mut is_declared, mut containers): (_, &[Container]) = (false, &[]);
    loop {
        match (reader.read_event().map_err(|_| malformed())?, open.last().copied().flatten()) {
            (Event::Eof, _) => return Ok(()),
            // Each would cost a pass over all of `xml`.
            (Event::Decl(_), _) if is_declared => return Err(malformed()),
            (Event::Decl(declaration), _) => {
                check_encoding(&declaration, xml)?;
                is_declared = true;
            }
            // `s3s` skips these, and so would delete `a` for the key `a<![CDATA[b]]>`.
            (Event::CData(_), _) => {
                return Err(s3_error!(NotImplemented, "CDATA is not implemented; escape instead"));
            }
            (Event::Start(start), Some(parent))
                if !parent.1.iter().any(|it| is_named(&start, it)) =>
            {
                return Err(misplaced_in(parent));
            }
            (Event::Text(text), Some(parent)) if !text.trim_ascii().is_empty() => {
                return Err(misplaced_in(parent));
            }
            (Event::GeneralRef(escape), Some(parent))
                if !matches!(escape.resolve_char_ref(), Ok(Some(' ' | '\t' | '\r' | '\n'))) =>
            {
                return Err(misplaced_in(parent));
            }
            (Event::Start(start), _) if hides_a_condition(&start) => {
                return Err(s3_error!(MalformedXML, "write a rule with elements, not attributes"));
            }
            (Event::Start(_), _) if open.len() == MAX_DEPTH => return Err(malformed()),
            (Event::Start(start), _) => {
                if open.is_empty() {
                    containers = containers_under(&start);
                }
                match NUMBERS.into_iter().find(|name| is_named(&start, name)) {
                    Some(name) => read_number(&mut reader, name)?,
                    None => open.push(containers.iter().copied().find(|it| is_named(&start, it.0))),
                }
            }
            (Event::End(_), _) => drop(open.pop()),
            _ => {}
        }
    }
}

fn containers_under(root: &BytesStart<'_>) -> &'static [Container] {
    DOCUMENTS.iter().copied().find(|it| is_named(root, it[0].0)).unwrap_or_default()
}

/// `s3s` reads everything as UTF-8, and so would delete `é` for the Latin-1 key `Ã©`.
fn check_encoding(declaration: &BytesDecl<'_>, xml: &[u8]) -> S3Result<()> {
    let Some(encoding) = declaration.encoding() else { return Ok(()) };
    match &encoding.map_err(|_| malformed())?.to_ascii_lowercase()[..] {
        b"utf-8" | b"utf8" => Ok(()),
        b"us-ascii" | b"ascii" | b"iso-8859-1" if xml.is_ascii() => Ok(()),
        _ => Err(s3_error!(NotImplemented, "this encoding is not implemented; send XML as UTF-8")),
    }
}

/// Reads to the end of the element `name`, which has just begun.
fn read_number(reader: &mut Reader<&[u8]>, name: &str) -> S3Result<()> {
    let is_whole = |text: &[u8]| str::from_utf8(text).is_ok_and(|it| it.parse::<i64>().is_ok());
    match (reader.read_event(), reader.read_event()) {
        (Ok(Event::Text(text)), Ok(Event::End(_))) if is_whole(text.trim_ascii()) => Ok(()),
        _ => Err(s3_error!(MalformedXML, "{name} must be a whole number")),
    }
}

/// `s3s` skips attributes, and so would apply a rule with `<Filter Prefix="a/"/>` to all objects.
fn hides_a_condition(element: &BytesStart<'_>) -> bool {
    let is_namespace = |it: Attribute<'_>| it.key.as_namespace_binding().is_some();
    ["And", "Filter", "Prefix", "Rule", "S3Key"].iter().any(|it| is_named(element, it))
        && !element.attributes().with_checks(false).all(|it| it.is_ok_and(is_namespace))
}

fn is_named(element: &BytesStart<'_>, name: &str) -> bool {
    element.name().as_ref() == name.as_bytes()
}

/// Tags in CreateBucket must get this code, and not 501: only then does OpenTofu set them afterwards.
fn misplaced_in((name, children): Container) -> S3Error {
    let is_creation = name == "CreateBucketConfiguration";
    let advice = if is_creation { "; give a bucket its tags with PutBucketTagging" } else { "" };
    s3_error!(MalformedXML, "{name} may hold only these elements: {}{advice}", children.join(", "))
}

fn malformed() -> S3Error {
    s3_error!(MalformedXML, "the XML is not well formed, or is nested too deeply")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_rule_may_hold_depends_on_its_root() {
        let roots =
            ["LifecycleConfiguration", "ObjectLockConfiguration", "ReplicationConfiguration"];
        let passes = |child: &str| {
            roots.map(|root| {
                check(format!("<{root}><Rule><{child}/></Rule></{root}>").as_bytes()).is_ok()
            })
        };
        assert_eq!(passes("Expiration"), [true, false, true]);
        assert_eq!(passes("DefaultRetention"), [false, true, true]);
        assert_eq!(passes("Destination"), [false, false, true]);
    }
}
