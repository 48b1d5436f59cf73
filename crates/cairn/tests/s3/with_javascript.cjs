// Amazon's JavaScript SDK with its default settings. other_clients.py runs this.

const assert = require("node:assert/strict");
const { randomBytes } = require("node:crypto");
const { Readable } = require("node:stream");
const { test } = require("node:test");

const { S3, GetObjectCommand, PutObjectCommand, paginateListObjectsV2 } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");
const { createPresignedPost } = require("@aws-sdk/s3-presigned-post");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

const s3 = new S3();
const Bucket = process.env.BUCKET;

async function assertHolds(Key, expected) {
  const { Body } = await s3.getObject({ Bucket, Key });
  assert.ok(Buffer.from(expected).equals(await Body.transformToByteArray()), `${Key} has other bytes`);
}

test("an object is put, tagged, copied and deleted", async () => {
  const [Key, Body] = ["a b/ü+&.jpg", randomBytes(5000)];
  await s3.putObject({ Bucket, Key, Body, ContentType: "image/jpeg", Metadata: { by: "js" } });
  const TagSet = [{ Key: "kind", Value: "photo" }];
  await s3.putObjectTagging({ Bucket, Key, Tagging: { TagSet } });
  await s3.copyObject({ Bucket, Key: "copy", CopySource: `${Bucket}/${encodeURIComponent(Key)}` });
  await s3.deleteObject({ Bucket, Key });

  await assert.rejects(s3.getObject({ Bucket, Key }), { name: "NoSuchKey" });
  await assertHolds("copy", Body);
  const head = await s3.headObject({ Bucket, Key: "copy" });
  assert.deepEqual([head.ContentType, head.Metadata], ["image/jpeg", { by: "js" }]);
  assert.deepEqual((await s3.getObjectTagging({ Bucket, Key: "copy" })).TagSet, TagSet);
});

test("a stream goes in as one put, and in parts", async () => {
  const body = randomBytes(11 << 20);
  const stream = () => Readable.from([body.subarray(0, 100_000), body.subarray(100_000)]);
  await s3.putObject({ Bucket, Key: "whole", Body: stream(), ContentLength: body.length });
  const { Location } = await new Upload({ client: s3, params: { Bucket, Key: "parts", Body: stream() } }).done();
  assert.equal(new URL(Location).pathname, `/${Bucket}/parts`);
  await assertHolds("whole", body);
  await assertHolds("parts", body);
  const parts = await s3.getObjectAttributes({ Bucket, Key: "parts", ObjectAttributes: ["ObjectParts", "ObjectSize"] });
  assert.deepEqual([parts.ObjectParts.TotalPartsCount, parts.ObjectSize], [3, body.length]);
});

test("keys are listed in pages and deleted in a batch", async () => {
  const keys = ["list/1", "list/2 +", "list/3é"];
  await Promise.all(keys.map((Key) => s3.putObject({ Bucket, Key, Body: "" })));
  const listed = [];
  for await (const page of paginateListObjectsV2({ client: s3, pageSize: 2 }, { Bucket, Prefix: "list/" })) {
    listed.push(...page.Contents.map(({ Key }) => Key));
  }
  assert.deepEqual(listed, keys);
  await s3.deleteObjects({ Bucket, Delete: { Objects: keys.map((Key) => ({ Key })) } });
  assert.equal((await s3.listObjectsV2({ Bucket, Prefix: "list/" })).KeyCount, 0);
});

test("presigned URLs and forms work with fetch", async () => {
  const presign = (Command) => getSignedUrl(s3, new Command({ Bucket, Key: "presigned" }));
  assert.equal((await fetch(await presign(PutObjectCommand), { method: "PUT", body: "by URL" })).status, 200);
  assert.equal(await (await fetch(await presign(GetObjectCommand))).text(), "by URL");

  const { url, fields } = await createPresignedPost(s3, { Bucket, Key: "forms/${filename}" });
  const body = new FormData();
  Object.entries(fields).forEach(([name, value]) => body.append(name, value));
  body.append("file", new Blob(["by form"]), "née.txt");
  assert.equal((await fetch(url, { method: "POST", body })).status, 204);
  await assertHolds("forms/née.txt", "by form");
});

test("a type that a browser would run gets in once it is signed", async () => {
  const command = new PutObjectCommand({ Bucket, Key: "drawing", ContentType: "image/svg+xml" });
  const request = { method: "PUT", body: "<svg/>", headers: { "Content-Type": "image/svg+xml" } };
  const send = async (options) => (await fetch(await getSignedUrl(s3, command, options), request)).status;
  assert.equal(await send(), 403);
  assert.equal(await send({ signableHeaders: new Set(["content-type"]) }), 200);
  assert.equal((await s3.headObject({ Bucket, Key: "drawing" })).ContentType, "image/svg+xml");
});
