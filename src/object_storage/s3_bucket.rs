//! The client of one S3 bucket. It signs for `AWS_REGION` until the server names another region for the bucket.
//!
//! Credentials come only from the environment. The client never queries an instance metadata service for them.

use super::Result;
use hearthdb_archive::ArchiveError;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{BackoffConfig, ClientConfigKey, ClientOptions, RetryConfig};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The archiver repeats a failed round, so the client only bridges brief failures.
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// The statuses of a request to the endpoint of another region, and of one that is signed for another region.
const WRONG_REGION_STATUSES: [u16; 2] = [301, 400];

/// The bucket's region according to the latest response with one of `WRONG_REGION_STATUSES`.
#[derive(Clone, Debug, Default)]
struct ReportedRegion(Arc<Mutex<Option<String>>>);

impl HttpConnector for ReportedRegion {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(RegionRecorder { client, region: self.clone() }))
    }
}

#[derive(Debug)]
struct RegionRecorder {
    client: HttpClient,
    region: ReportedRegion,
}

#[async_trait::async_trait]
impl HttpService for RegionRecorder {
    async fn call(&self, request: HttpRequest) -> std::result::Result<HttpResponse, HttpError> {
        let response = self.client.execute(request).await?;
        if WRONG_REGION_STATUSES.contains(&response.status().as_u16())
            && let Some(region) = response.headers().get("x-amz-bucket-region").and_then(|value| value.to_str().ok())
            && is_valid_region(region)
        {
            *self.region.0.lock().expect("a panic ends the process") = Some(region.to_owned());
        }
        Ok(response)
    }
}

/// Without `AWS_ENDPOINT`, a region becomes one label of a host name.
fn is_valid_region(region: &str) -> bool {
    (1..64).contains(&region.len()) && region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
}

pub(super) struct S3Bucket {
    builder: AmazonS3Builder,
    reported_region: ReportedRegion,
}

impl S3Bucket {
    pub fn from_environment(name: &str) -> Result<Self> {
        let builder = AmazonS3Builder::from_env().with_bucket_name(name);
        if [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey]
            .iter()
            .any(|key| builder.get_config_value(key).is_none())
        {
            let message = "an s3:// archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of \
                           every store, and of `hearthdb restore`";
            return Err(ArchiveError::Misconfigured(message.to_owned()));
        }
        // Another thread may have installed it.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let retry = RetryConfig {
            backoff: BackoffConfig::default(),
            max_retries: MAX_RETRY_COUNT,
            retry_timeout: RETRY_TIMEOUT,
        };
        let reported_region = ReportedRegion::default();
        let builder = builder.with_retry(retry).with_http_connector(reported_region.clone());
        // An http:// endpoint is an explicit choice, and all objects are encrypted.
        let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp), "true");
        Ok(Self { builder, reported_region })
    }

    pub fn get_reported_region(&self) -> Option<String> {
        self.reported_region.0.lock().expect("a panic ends the process").clone()
    }

    /// `None` selects the region of the environment.
    pub fn build_client(&self, region: Option<&str>) -> Result<AmazonS3> {
        let builder = region.into_iter().fold(self.builder.clone(), AmazonS3Builder::with_region);
        builder.build().map_err(|error| ArchiveError::Misconfigured(format!("invalid S3 settings: {error}")))
    }
}

#[test]
fn accept_only_a_region_that_is_one_label_of_a_host_name() {
    let regions = ["eu-west-1", "", "example.net/", "a.b", &"a".repeat(64)];
    assert_eq!(regions.map(is_valid_region), [true, false, false, false, false]);
}
