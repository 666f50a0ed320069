//! A prefix in an S3-compatible bucket, addressed in path style through presigned requests.
//!
//! Credentials come only from the environment. Errors never quote a URL, which holds a signature.

use std::collections::BTreeMap;
use std::io::Read;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use ureq::http::{Response, StatusCode};
use ureq::tls::{RootCerts, TlsConfig};
use ureq::{Agent, Body};
use url::Url;

use super::store::{Store, compute_version};
use crate::parse_segment_name;

/// The limit on a response that is not an object. A listing has up to 1,000 keys of up to 1 kB.
const MAX_RESPONSE_BYTES: u64 = 8 << 20;
/// Both the validity of a signature and the time limit of its request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUOTED_CHARACTERS: usize = 300;

pub struct S3Store {
    agent: Agent,
    bucket: Bucket,
    credentials: Credentials,
    /// Empty, or ends with a slash.
    prefix: String,
}

impl S3Store {
    /// Parses `http[s]://ENDPOINT/BUCKET[/PREFIX]`. Sends nothing.
    pub fn open_url(location: &str, region: &str) -> Result<Self> {
        let describe_format =
            || format!("store {location:?} is not https://ENDPOINT/BUCKET[/PREFIX]");
        let mut endpoint = Url::parse(location).with_context(describe_format)?;
        let path = endpoint.path().trim_matches('/').to_owned();
        ensure!(
            matches!(endpoint.scheme(), "http" | "https") && !path.is_empty(),
            describe_format()
        );
        let (bucket_name, prefix) = path
            .split_once('/')
            .map_or((&*path, String::new()), |(name, prefix)| {
                (name, format!("{prefix}/"))
            });
        endpoint.set_path("/");
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .max_redirects(0)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(REQUEST_TIMEOUT))
            .tls_config(
                TlsConfig::builder()
                    .root_certs(RootCerts::PlatformVerifier)
                    .build(),
            );
        Ok(Self {
            agent: config.build().into(),
            bucket: Bucket::new(
                endpoint,
                UrlStyle::Path,
                bucket_name.to_owned(),
                region.to_owned(),
            )
            .with_context(describe_format)?,
            credentials: Credentials::from_env()
                .context("an S3 store needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?,
            prefix,
        })
    }

    /// Calls `visit_object` with the name and the version of each object.
    fn list_objects(&self, visit_object: &mut dyn FnMut(&str, u64)) -> Result<()> {
        let mut continuation_token = None;
        loop {
            continuation_token = self
                .list_page(continuation_token.as_deref(), visit_object)
                .with_context(|| self.describe_failure("list", ""))?;
            if continuation_token.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns the continuation token of the next page.
    fn list_page(
        &self,
        continuation_token: Option<&str>,
        visit_object: &mut dyn FnMut(&str, u64),
    ) -> Result<Option<String>> {
        let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(&self.prefix);
        action.with_delimiter("/");
        if let Some(token) = continuation_token {
            action.with_continuation_token(token);
        }
        let body = read_body(
            self.agent
                .get(action.sign(REQUEST_TIMEOUT).as_str())
                .call()?,
        )?;
        let page = ListObjectsV2::parse_response(str::from_utf8(&body)?)?;
        for object in &page.contents {
            // The keys may be URL-encoded, which leaves the name of a segment unchanged.
            if let Some(name) = object
                .key
                .rsplit('/')
                .next()
                .and_then(|name| name.rsplit("%2F").next())
            {
                let fields = (
                    self.bucket.base_url().as_str(),
                    &object.key,
                    object.size,
                    &object.etag,
                    &object.last_modified,
                );
                visit_object(name, compute_version(&format!("{fields:?}")));
            }
        }
        Ok(page
            .next_continuation_token
            .filter(|token| !token.is_empty()))
    }

    fn describe_failure(&self, operation: &str, name: &str) -> String {
        format!(
            "cannot {operation} {}{}{name}",
            self.bucket.base_url(),
            self.prefix
        )
    }
}

impl Store for S3Store {
    fn list_names(&self, visit_name: &mut dyn FnMut(&str)) -> Result<()> {
        self.list_objects(&mut |name, _| visit_name(name))
    }

    fn list_versions(&self) -> Result<BTreeMap<u64, u64>> {
        let (mut versions, mut details_versions) = (BTreeMap::new(), BTreeMap::new());
        self.list_objects(&mut |name, version| {
            versions.extend(parse_segment_name(name).map(|number| (number, version)));
            details_versions
                .extend(crate::parse_details_name(name).map(|number| (number, version)));
        })?;
        for (number, version) in &mut versions {
            *version ^= details_versions.get(number).unwrap_or(&0);
        }
        Ok(versions)
    }

    fn open_object(&self, name: &str) -> Result<Option<Box<dyn Read>>> {
        let key = format!("{}{name}", self.prefix);
        let url = self
            .bucket
            .get_object(Some(&self.credentials), &key)
            .sign(REQUEST_TIMEOUT);
        let send_request = || match self.agent.get(url.as_str()).call()? {
            response if response.status() == StatusCode::NOT_FOUND => Ok(None),
            response => {
                take_successful_body(response).map(|body| Some(Box::new(body.into_reader()) as _))
            }
        };
        send_request().with_context(|| self.describe_failure("read", name))
    }

    fn write_object(&self, name: &str, contents: &[u8]) -> Result<()> {
        let key = format!("{}{name}", self.prefix);
        let url = self
            .bucket
            .put_object(Some(&self.credentials), &key)
            .sign(REQUEST_TIMEOUT);
        let send_request = || read_body(self.agent.put(url.as_str()).send(contents)?).map(drop);
        send_request().with_context(|| self.describe_failure("write", name))
    }
}

fn read_body(response: Response<Body>) -> Result<Vec<u8>> {
    read_limited(take_successful_body(response)?)
}

fn take_successful_body(response: Response<Body>) -> Result<Body> {
    let (status, body) = (response.status(), response.into_body());
    if !status.is_success() {
        let excerpt = String::from_iter(
            String::from_utf8_lossy(&read_limited(body)?)
                .chars()
                .take(MAX_QUOTED_CHARACTERS),
        );
        bail!("the store answered {status}: {excerpt:?}");
    }
    Ok(body)
}

fn read_limited(body: Body) -> Result<Vec<u8>> {
    Ok(body
        .into_with_config()
        .limit(MAX_RESPONSE_BYTES)
        .read_to_vec()?)
}
