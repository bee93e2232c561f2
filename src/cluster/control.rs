//! Requests to a running launcher: one JSON request and one JSON reply per connection to a Unix socket.
//!
//! The launcher responds only to processes of its own user, or of root.

use crate::quorum_override::LossArgs;
use anyhow::{Context, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

const MAX_MESSAGE_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub enum ControlRequest {
    Restart { node: String, loss: LossArgs, binary: Option<PathBuf> },
    Isolate(String),
    Heal,
    AddStore { region: String, zone: Option<String> },
    AddRegion(String),
}

/// A socket address holds at most 107 bytes, so the socket is named through a descriptor of its directory.
fn get_socket_path(directory: &File) -> String {
    format!("/proc/self/fd/{}/control.sock", directory.as_raw_fd())
}

/// The caller must hold the lock on `directory`, because this replaces the socket of an earlier launcher.
pub fn bind_listener(directory: &Path) -> anyhow::Result<UnixListener> {
    let handle = File::open(directory)?;
    let path = get_socket_path(&handle);
    if fs::exists(&path)? {
        fs::remove_file(&path)?;
    }
    UnixListener::bind(path).with_context(|| format!("cannot create the control socket in {}", directory.display()))
}

pub async fn send_request(directory: &Path, request: &ControlRequest) -> anyhow::Result<String> {
    let connection = async { UnixStream::connect(get_socket_path(&File::open(directory)?)).await };
    let mut stream = connection.await.with_context(|| format!("no cluster is running in {}", directory.display()))?;
    write_message(&mut stream, request).await?;
    let reply: Result<String, String> = read_message(&mut stream).await.context("the launcher did not answer")?;
    reply.map_err(|message| anyhow!(message))
}

pub async fn serve_request(
    mut stream: UnixStream,
    handle_request: impl AsyncFnOnce(ControlRequest) -> anyhow::Result<String>,
) -> anyhow::Result<()> {
    let user_id = stream.peer_cred()?.uid();
    ensure!([0, rustix::process::geteuid().as_raw()].contains(&user_id), "user {user_id} does not own the cluster");
    let result = handle_request(read_message(&mut stream).await?).await;
    write_message(&mut stream, &result.map_err(|error| format!("{error:#}"))).await
}

async fn write_message(stream: &mut UnixStream, message: &impl Serialize) -> anyhow::Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

async fn read_message<T: DeserializeOwned>(stream: &mut UnixStream) -> anyhow::Result<T> {
    let mut message = Vec::new();
    stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut message).await?;
    Ok(serde_json::from_slice(&message)?)
}
