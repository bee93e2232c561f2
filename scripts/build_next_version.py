"""Builds the working tree as a following release would be, for the tests of rolling upgrades.

The result supports one more cluster version, in which term probes are another message and write batches have another
format. The working tree's own binary can read neither. Usage: build_next_version.py OUTPUT_FILE TARGET_DIRECTORY
"""

import re
import shutil
import subprocess
import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
SOURCE_PATHS = (".cargo", "Cargo.lock", "Cargo.toml", "crates", "src")
IS_ACTIVE = "{ use hearthdb_base::cluster_version::*; get_active_version() == SUPPORTED_VERSIONS.max }"
# A file, a pattern that must occur in it, and the replacement of the first occurrence.
EDITS = (
    (
        "crates/base/src/cluster_version.rs",
        r"(?s)(pub const SUPPORTED_VERSIONS: VersionRange =).*?max: ClusterVersion\((\d+)\).*?;",
        r"\1 VersionRange { min: ClusterVersion(\2), max: ClusterVersion(\2 + 1) };",
    ),
    ("crates/protocol/src/message.rs", r"(?s)(pub enum Message \{.*?)\n\}", r"\1\n    Next(Box<Message>),\n}"),
    (
        "crates/runtime/src/context.rs",
        r"(fn send_message\(&mut self, to: Address, message: &Message\) \{)",
        rf"""\1
        if matches!(message, Message::Probe(_)) && {IS_ACTIVE} {{
            metrics::counter!("hearthdb_next_version_messages_total").increment(1);
            return self.send_message(to, &Message::Next(Box::new(message.clone())));
        }}""",
    ),
    (
        "crates/runtime/src/event_loop.rs",
        r"(fn deliver_event\(&mut self, event: Event<'_>\) \{)",
        r"""\1
        if let Event::Message { from, message: hearthdb_protocol::message::Message::Next(message) } = event {
            return self.deliver_event(Event::Message { from, message: *message });
        }""",
    ),
    ("crates/storage/src/batch.rs", r"push\(FORMAT_VERSION\)", f"push(FORMAT_VERSION + u8::from({IS_ACTIVE}))"),
    ("crates/storage/src/batch.rs", r'"write batch", FORMAT_VERSION', '"write batch", FORMAT_VERSION + 1'),
)


def build_next_version(output_path: Path, target_directory: Path) -> None:
    source_directory = target_directory / "next-version-source"
    shutil.rmtree(source_directory, ignore_errors=True)
    source_directory.mkdir(parents=True)
    subprocess.run(["cp", "-r", *SOURCE_PATHS, source_directory], cwd=REPOSITORY_DIRECTORY, check=True)
    for name, pattern, replacement in EDITS:
        path = source_directory / name
        text, count = re.subn(pattern, replacement, path.read_text(), count=1)
        if not count:
            sys.exit(f"{name} does not match {pattern!r}; adapt EDITS in {__file__}")
        path.write_text(text)
    # Another name keeps the executable apart from that of the working tree, if both use one target directory.
    with (source_directory / "Cargo.toml").open("a") as manifest:
        manifest.write('\n[[bin]]\nname = "hearthdb-next"\npath = "src/main.rs"\n')
    command = ["cargo", "build", "--locked", "--profile", "quick", "--bin", "hearthdb-next"]
    subprocess.run([*command, "--target-dir", target_directory], cwd=source_directory, check=True)
    shutil.copy(target_directory / "quick/hearthdb-next", output_path)
    shutil.rmtree(source_directory)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    build_next_version(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
