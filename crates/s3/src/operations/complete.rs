//! Completing a multipart upload.

use cairn_cluster::{
    Address, ByteRange, Error, ListQuery, ListedVersion, ObjectInfo, UploadId, VersionId,
};
use hyper::HeaderMap;
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::{
    ChecksumType, CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart,
};
use s3s::header::{X_AMZ_CHECKSUM_ALGORITHM, X_AMZ_CHECKSUM_TYPE};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::precondition::Precondition;
use super::uploads::{Upload, part_number};
use super::versioning::id_of_written;
use super::write::Stored;
use super::{Answer, Operations, permit};
use crate::checksum::{self, Algorithm, Checksum, Scheme, checksum_fields};
use crate::encryption::request::announce_checked;
use crate::error::{OrS3Error, from_cluster};
use crate::guard::{BucketUrl, Permit};
use crate::metadata::{Annex, ObjectRecord, PartRecord, Record};
use crate::parts::Layout;
use crate::text;
use crate::xml_answer::echoed;

/// A repeated completion looks for its object among so many of the newest versions of its key.
pub const SEARCHED_VERSIONS: usize = 100;

/// What the client says of the object that it wants made.
struct Manifest {
    parts: Vec<ListedPart>,
    size_bytes: Option<i64>,
    checksum: Option<Checksum>,
    algorithm: Option<Algorithm>,
    coverage: Option<String>,
}

struct ListedPart {
    number: u16,
    etag: [u8; 16],
    checksums: Vec<Checksum>,
}

impl Operations {
    pub(super) async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        let input = request.input;
        let parts = input.multipart_upload.and_then(|list| list.parts).unwrap_or_default();
        let upload = self.upload(&request.extensions, &input.key, &input.upload_id)?;
        let manifest = match Manifest::read(parts, input.mpu_object_size, &request.headers) {
            Err(error) if *error.code() == S3ErrorCode::InvalidPart => {
                return Err(upload.record().await.err().unwrap_or(error));
            }
            read => read?,
        };
        let precondition = Precondition::in_headers(&request.headers, permit(&request.extensions))?;
        let assembled = self.assemble(
            permit(&request.extensions),
            &upload,
            &manifest,
            &precondition,
            &request.headers,
        );
        let Stored { info, checksum, tags, envelope } = match assembled.await {
            Err(error) if may_have_ended(&error) => {
                // If it has ended, that is the reason to give, and not the part that went with it.
                let error = upload.record().await.err().unwrap_or(error);
                let has_ended = *error.code() == S3ErrorCode::NoSuchUpload;
                self.assembled_before(&upload, &manifest, has_ended).await?.ok_or(error)?
            }
            outcome => outcome?,
        };
        let expiration = self.expiration(&upload.bucket, upload.key, &info, || tags);
        let mut output = CompleteMultipartUploadOutput {
            expiration,
            location: request.extensions.get().map(|bucket: &BucketUrl| bucket.of(&input.key)),
            bucket: Some(input.bucket),
            key: echoed(input.key),
            e_tag: Some(text::etag(&info.attributes)),
            version_id: id_of_written(info.version_id),
            checksum_type: checksum
                .as_ref()
                .map(|it| ChecksumType::from_static(it.coverage().name())),
            ..Default::default()
        };
        checksum::fill(checksum_fields!(output), checksum.as_ref());
        Ok(S3Response::with_headers(output, announce_checked(envelope.as_ref(), &request.headers)?))
    }

    async fn assemble(
        &self,
        permit: &Permit,
        upload: &Upload<'_>,
        manifest: &Manifest,
        precondition: &Precondition,
        request: &HeaderMap,
    ) -> S3Result<Stored> {
        let (begun, Annex { tags, .. }) = upload.record().await?;
        let (scheme, envelope) = (manifest.scheme(begun.scheme)?, begun.envelope);
        announce_checked(envelope.as_ref(), request)?;
        let (mut checksum, mut checksums) = (None, Vec::new());
        if scheme.is_some() || manifest.says_more_than_etags() {
            let numbers = manifest.parts.iter().map(|part| part.number).collect();
            let stored = upload.part_records(numbers).await?;
            let checked = manifest.check(&stored, scheme);
            if checked.is_err() {
                // That tells of a part, which an earlier completion may yet undo.
                let Upload { bucket, key, id, .. } = upload;
                self.coordinator.confirm_parts(bucket, key, *id).await.or_s3_error()?;
            }
            checksum = checked?;
            checksums.extend(stored.into_iter().filter_map(|part| scheme.and(part.checksum)));
        }
        let fingerprint = manifest.fingerprint(upload.id, !Layout::keeps(&checksums));
        let record =
            ObjectRecord { headers: begun.headers, checksum, upload: Some(fingerprint), envelope };
        let parts: Vec<_> = manifest.parts.iter().map(|part| (part.number, part.etag)).collect();
        let metadata = |sizes| {
            let layout = Layout::new(sizes, checksums.clone());
            record.encode_with_annex(&Annex { tags: tags.clone(), layout })
        };
        let (Upload { bucket, key, id, .. }, etag) = (upload, manifest.etag());
        let sender = self.spare_history(permit, key).await?;
        let complete = async {
            match precondition.condition() {
                None => {
                    self.coordinator.complete_upload(bucket, key, *id, &parts, etag, metadata).await
                }
                Some(it) => {
                    self.coordinator
                        .complete_upload_if(bucket, key, *id, &parts, etag, metadata, &it)
                        .await
                }
            }
        };
        let info = sender.scope(complete).await.or_s3_error()?;
        Ok(Stored { info, checksum: record.checksum, tags: Some(tags), envelope })
    }

    /// A client that lost the answer asks again, and must not be told that its upload is gone.
    async fn assembled_before(
        &self,
        upload: &Upload<'_>,
        manifest: &Manifest,
        has_ended: bool,
    ) -> S3Result<Option<Stored>> {
        let current = self.assembled_as(upload, manifest, None).await?;
        if current.is_some() || !has_ended || !self.versioning_now(&upload.bucket).has_versions() {
            return Ok(current);
        }
        let query =
            ListQuery { prefix: upload.key.into(), limit: SEARCHED_VERSIONS, ..Default::default() };
        let newest = self.coordinator.registers.list_versions(&upload.bucket, &query, None).await;
        let etag = manifest.etag();
        for (name, ListedVersion { info, .. }) in newest.or_s3_error()?.entries {
            if name == upload.key
                && info.attributes.etag == etag
                && let Some(it) = self.assembled_as(upload, manifest, Some(info.version_id)).await?
            {
                return Ok(Some(it));
            }
        }
        Ok(None)
    }

    /// The object, if this completion has made that version of it.
    async fn assembled_as(
        &self,
        upload: &Upload<'_>,
        manifest: &Manifest,
        version_id: Option<VersionId>,
    ) -> S3Result<Option<Stored>> {
        let address = Address { name: upload.key, version_id };
        let object = match self
            .coordinator
            .registers
            .get(&upload.bucket, address, ByteRange::Nothing.into())
            .await
        {
            Err(Error::NoSuchKey | Error::NoSuchVersion | Error::DeleteMarker { .. }) => {
                return Ok(None);
            }
            outcome => outcome.or_s3_error()?,
        };
        let (record, annex) = ObjectRecord::decode_with_annex(&object.metadata)?;
        let Some(fingerprint) = record.upload else { return Ok(None) };
        let has_checksums = annex.layout.has_checksums();
        let is_it = manifest.describes(&object.info, record.checksum.as_ref(), annex.layout)
            && manifest.is_known_as(fingerprint, upload.id, has_checksums)?;
        Ok(is_it.then_some(Stored {
            info: object.info,
            checksum: record.checksum,
            tags: Some(annex.tags),
            envelope: record.envelope,
        }))
    }
}

impl Manifest {
    fn read(
        parts: Vec<CompletedPart>,
        size_bytes: Option<i64>,
        headers: &HeaderMap,
    ) -> S3Result<Self> {
        let parts = parts.into_iter().map(ListedPart::read).collect::<S3Result<Vec<_>>>()?;
        if parts.is_empty() {
            return Err(s3_error!(MalformedXML, "list at least one part"));
        }
        if !parts.is_sorted_by(|a, b| a.number < b.number) {
            return Err(from_cluster(Error::InvalidPartOrder));
        }
        let coverage = text::header(headers, X_AMZ_CHECKSUM_TYPE).map(Into::into);
        let algorithm = text::header(headers, X_AMZ_CHECKSUM_ALGORITHM).map(Algorithm::named);
        let (checksum, algorithm) = (Checksum::in_headers(headers)?, algorithm.transpose()?);
        Ok(Self { parts, size_bytes, checksum, algorithm, coverage })
    }

    fn etag(&self) -> [u8; 16] {
        let mut md5 = Md5::new();
        self.parts.iter().for_each(|part| md5.update(&part.etag));
        md5.finalize()
    }

    /// Of the upload and the parts' numbers. ETags do not tell parts apart, as two can share an MD5.
    /// An object that does not keep its parts' checksums has those that were listed in it too.
    fn fingerprint(&self, upload: UploadId, with_checksums: bool) -> u128 {
        let mut md5 = Md5::new();
        md5.update(&upload.0.to_be_bytes());
        self.parts.iter().for_each(|part| md5.update(&part.number.to_be_bytes()));
        if with_checksums {
            let listed = Vec::from_iter(self.parts.iter().map(|part| &part.checksums));
            md5.update(&postcard::to_stdvec(&listed).expect("checksums are plain data"));
        }
        // Half of it is enough, and every get of the object fetches it.
        u128::from_be_bytes(md5.finalize()) >> 64
    }

    /// Whether this has made an object with that fingerprint, which may keep its parts' checksums.
    /// It fails if nothing that is stored tells: earlier releases left the checksums out of the
    /// fingerprint, and the first of them stored only the upload's id.
    fn is_known_as(
        &self,
        fingerprint: u128,
        upload: UploadId,
        has_checksums: bool,
    ) -> S3Result<bool> {
        let has_numbers = fingerprint == self.fingerprint(upload, false);
        let lists_checksums = self.parts.iter().any(|part| !part.checksums.is_empty());
        if fingerprint == upload.0 || (has_numbers && lists_checksums && !has_checksums) {
            return Err(s3_error!(
                ServiceUnavailable,
                "this upload was completed, by an earlier release that kept too little to check this \
                 list of parts; use HeadObject to see the object, and compare its ETag"
            ));
        }
        Ok(has_numbers || fingerprint == self.fingerprint(upload, true))
    }

    fn says_more_than_etags(&self) -> bool {
        self.size_bytes.is_some() || self.parts.iter().any(|part| !part.checksums.is_empty())
    }

    /// The scheme that the upload was begun with, or else the one that this implies.
    fn scheme(&self, begun: Option<Scheme>) -> S3Result<Option<Scheme>> {
        let coverage = self.coverage.as_deref();
        match (begun, &self.checksum) {
            (Some(scheme), _) if coverage.is_some_and(|name| name != scheme.coverage.name()) => {
                Err(s3_error!(InvalidRequest, "the upload was begun with another checksum type"))
            }
            (Some(scheme), _) if self.algorithm.is_some_and(|it| it != scheme.algorithm) => Err(
                s3_error!(InvalidRequest, "the upload was begun with another checksum algorithm"),
            ),
            (None, Some(checksum)) if self.algorithm.is_some_and(|it| it != checksum.algorithm) => {
                Err(s3_error!(InvalidRequest, "the checksum is not of the algorithm that is named"))
            }
            (None, Some(checksum)) => Scheme::new(checksum.algorithm, coverage).map(Some),
            (None, None) => self.algorithm.map(|it| Scheme::new(it, coverage)).transpose(),
            _ => Ok(begun),
        }
    }

    /// Whether it agrees with all that a finished object remembers of its upload.
    fn describes(&self, object: &ObjectInfo, checksum: Option<&Checksum>, layout: Layout) -> bool {
        let confirms = |claimed| checksum.is_some_and(|actual| actual.confirms(claimed));
        let mut parts =
            layout.parts(object.attributes.parts).into_iter().flatten().zip(&self.parts);
        let scheme = checksum.map(|it| Scheme { algorithm: it.algorithm, coverage: it.coverage() });
        object.attributes.etag == self.etag()
            && self.scheme(scheme).is_ok_and(|implied| implied == scheme)
            && self.size_bytes.is_none_or(|claimed| claimed == object.content_bytes() as i64)
            && self.checksum.as_ref().is_none_or(confirms)
            && parts.all(|(part, listed)| {
                part.checksum.is_none_or(|it| listed.checksums.iter().all(|sum| it.confirms(sum)))
            })
    }

    /// Holds all that the client said against what is stored, and returns the object's checksum.
    fn check(&self, stored: &[PartRecord], scheme: Option<Scheme>) -> S3Result<Option<Checksum>> {
        let mut sums = Vec::new();
        for (listed, stored) in self.parts.iter().zip(stored) {
            let actual = stored.checksum.as_ref();
            let is_true = |claimed| actual.is_some_and(|actual| actual.confirms(claimed));
            if stored.etag != listed.etag || !listed.checksums.iter().all(is_true) {
                return Err(invalid_part(listed.number));
            }
            if let Some(scheme) = scheme {
                let usable = actual.filter(|actual| actual.algorithm == scheme.algorithm);
                sums.push((usable.ok_or_else(|| invalid_part(listed.number))?, stored.size_bytes));
            }
        }
        let size_bytes: u64 = stored.iter().map(|part| part.size_bytes).sum();
        if self.size_bytes.is_some_and(|claimed| claimed != size_bytes as i64) {
            return Err(s3_error!(InvalidRequest, "the parts add up to {size_bytes} bytes"));
        }
        let checksum = scheme.map(|scheme| scheme.combine(&sums));
        if let (Some(actual), Some(claimed)) = (&checksum, &self.checksum) {
            actual.confirm(claimed)?;
        }
        Ok(checksum)
    }
}

impl ListedPart {
    fn read(mut part: CompletedPart) -> S3Result<Self> {
        let (Some(number), Some(etag)) = (part.part_number, &part.e_tag) else {
            return Err(s3_error!(MalformedXML, "each part needs a PartNumber and an ETag"));
        };
        let number = part_number(number)?;
        let etag = text::parse_hex(etag.value().as_bytes()).ok_or_else(|| invalid_part(number))?;
        let checksums = checksum_fields!(part)
            .into_iter()
            .filter_map(|(algorithm, text)| Some(Checksum::parse(algorithm, text.as_ref()?)));
        Ok(Self { number, etag, checksums: checksums.collect::<S3Result<_>>()? })
    }
}

/// Whether an abort, or another try at the same completion, could have come before this.
fn may_have_ended(error: &S3Error) -> bool {
    use S3ErrorCode::{AccessDenied, InvalidPart, NoSuchUpload, PreconditionFailed};
    matches!(error.code(), NoSuchUpload | InvalidPart | PreconditionFailed | AccessDenied)
}

fn invalid_part(number: u16) -> S3Error {
    s3_error!(InvalidPart, "part {number} was uploaded with another ETag or checksum")
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLOAD: UploadId = UploadId(7);

    fn listing(number: u16, crc: Option<&str>) -> Manifest {
        let checksums =
            Vec::from_iter(crc.map(|it| Checksum::parse(Algorithm::Crc32, it).unwrap()));
        let parts = vec![ListedPart { number, etag: [1; 16], checksums }];
        Manifest { parts, size_bytes: None, checksum: None, algorithm: None, coverage: None }
    }

    /// The answers to the true list, another number, another checksum and none. `None` is a 503.
    fn answers(fingerprint: u128, has_checksums: bool) -> [Option<bool>; 4] {
        let repeats =
            [(1, Some("AAAAAA==")), (2, Some("AAAAAA==")), (1, Some("AQIDBA==")), (1, None)];
        repeats.map(|(number, crc)| {
            let answer = listing(number, crc).is_known_as(fingerprint, UPLOAD, has_checksums);
            let has_remedy =
                |it: &S3Error| it.message().is_some_and(|it| it.contains("HeadObject"));
            assert!(answer.as_ref().err().is_none_or(|it| {
                *it.code() == S3ErrorCode::ServiceUnavailable && has_remedy(it)
            }));
            answer.ok()
        })
    }

    #[test]
    fn a_repeat_of_an_earlier_releases_completion_is_refused_unless_it_can_be_checked() {
        let without_checksums = listing(1, Some("AAAAAA==")).fingerprint(UPLOAD, false);
        assert_eq!(answers(UPLOAD.0, false), [None; 4]);
        assert_eq!(answers(without_checksums, false), [None, Some(false), None, Some(true)]);
        assert_eq!(answers(UPLOAD.0 + 1, false), [Some(false); 4]);
    }

    #[test]
    fn a_repeat_of_this_releases_completion_can_always_be_checked() {
        let first = listing(1, Some("AAAAAA=="));
        assert_eq!(
            answers(first.fingerprint(UPLOAD, true), false),
            [true, false, false, false].map(Some)
        );
        // `describes` compares the checksums that the object keeps.
        assert_eq!(
            answers(first.fingerprint(UPLOAD, false), true),
            [true, false, true, true].map(Some)
        );
    }
}
