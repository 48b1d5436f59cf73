//! What is known of an object and its parts, in one answer.

use std::collections::BTreeSet;

use cairn_cluster::{ByteRange, ObjectInfo};
use hyper::HeaderMap;
use hyper::header::{HeaderName, LAST_MODIFIED};
use s3s::dto::{
    self, ChecksumType, GetObjectAttributesOutput, GetObjectAttributesParts, ObjectPart,
    StorageClass,
};
use s3s::header::{X_AMZ_MAX_PARTS, X_AMZ_OBJECT_ATTRIBUTES, X_AMZ_PART_NUMBER_MARKER};
use s3s::xml::SerializeContent;
use s3s::{HttpResponse, S3Result, s3_error};

use super::Operations;
use super::direct::ObjectRequest;
use super::list::page_size;
use super::versioning::{add_id, id_of_read};
use crate::checksum::{self, Checksum, checksum_fields};
use crate::encryption::Asked;
use crate::metadata::{ObjectRecord, Record};
use crate::parts::Layout;
use crate::text;
use crate::xml_answer::xml_answer;

impl Operations {
    pub(super) async fn get_object_attributes(
        &self,
        request: ObjectRequest<'_>,
    ) -> S3Result<HttpResponse> {
        let headers = &request.parts.headers;
        let object = self.open(request.place()?, ByteRange::Nothing, headers).await?;
        let (mut record, mut annex) = ObjectRecord::decode_with_annex(&object.metadata)?;
        let ObjectInfo { attributes, version_id, .. } = object.info;
        Asked::of_read(headers)?.open(object.envelope())?;

        let (mut output, mut etag) = (GetObjectAttributesOutput::default(), None);
        let lists = headers.get_all(X_AMZ_OBJECT_ATTRIBUTES).into_iter();
        let lists: Vec<_> = lists.map(|list| list.to_str().unwrap_or_default()).collect();
        for name in lists.join(",").split(',').map(str::trim).collect::<BTreeSet<_>>() {
            match name {
                "ETag" => etag = Some(text::etag(&attributes)),
                "ObjectSize" => output.object_size = Some(object.info.content_bytes() as i64),
                "StorageClass" => {
                    output.storage_class = Some(StorageClass::from_static(StorageClass::STANDARD))
                }
                "Checksum" => output.checksum = record.checksum.take().map(describe_checksum),
                "ObjectParts" if attributes.parts == 0 => {}
                "ObjectParts" => {
                    let layout = std::mem::take(&mut annex.layout);
                    output.object_parts = Some(page_of_parts(layout, attributes.parts, headers)?);
                }
                _ => {
                    return Err(s3_error!(
                        InvalidArgument,
                        "the attributes are ETag, Checksum, ObjectParts, StorageClass and ObjectSize"
                    ));
                }
            }
        }
        // Here alone S3 writes an ETag without quotes.
        let mut response = xml_answer("GetObjectAttributesResponse", |xml| {
            etag.map_or(Ok(()), |etag| xml.content("ETag", etag.value()))?;
            output.serialize_content(xml)
        });
        response.headers_mut().insert(LAST_MODIFIED, text::http_date(attributes.modified_ms));
        add_id(response.headers_mut(), id_of_read(request.permit.bucket(), version_id));
        Ok(response)
    }
}

fn describe_checksum(checksum: Checksum) -> dto::Checksum {
    let checksum_type = Some(ChecksumType::from_static(checksum.coverage().name()));
    let mut described = dto::Checksum { checksum_type, ..Default::default() };
    // Unlike a head, S3 gives the digest alone here.
    checksum::fill(checksum_fields!(described), Some(&checksum.without_count()));
    described
}

fn page_of_parts(
    layout: Layout,
    count: u16,
    headers: &HeaderMap,
) -> S3Result<GetObjectAttributesParts> {
    let number_in = |name: HeaderName| {
        let number = text::header(headers, &name).map(str::parse::<i32>).transpose();
        number.map_err(|_| s3_error!(InvalidArgument, "{name} must be a number"))
    };
    let limit = page_size(number_in(X_AMZ_MAX_PARTS)?)?;
    let after = number_in(X_AMZ_PART_NUMBER_MARKER)?.unwrap_or(0).clamp(0, count.into());
    let numbered = (1..).zip(layout.parts(count)?).skip(after as usize).take(limit);
    let parts = numbered.map(|(number, part)| {
        let size = Some((part.span.end - part.span.start) as i64);
        let mut described = ObjectPart { part_number: Some(number), size, ..Default::default() };
        checksum::fill(checksum_fields!(described), part.checksum.as_ref());
        described
    });
    let parts: Vec<_> = parts.collect();
    let last = after + parts.len() as i32;
    Ok(GetObjectAttributesParts {
        total_parts_count: Some(count.into()),
        part_number_marker: Some(after),
        next_part_number_marker: Some(last),
        max_parts: Some(limit as i32),
        is_truncated: Some(last < count.into()),
        parts: Some(parts),
    })
}
