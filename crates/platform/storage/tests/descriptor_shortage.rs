//! A separate process, because the limit on descriptors applies to all threads.

use std::sync::Arc;
use std::time::Duration;

use heronfield_storage::{FileSystem, OsFileSystem, TimeoutFileSystem, VolumeMarker};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn read_the_volume_marker_again_after_a_shortage_of_descriptors() {
    let (root, timeout) = (tempfile::tempdir().unwrap(), Duration::from_secs(60));
    let directory = root.path().join("archive");
    let marker = VolumeMarker {
        path: root.path().join("archive.volume"),
        directory: directory.clone(),
    };
    let file_system = TimeoutFileSystem::new(Arc::new(OsFileSystem), directory.clone(), timeout)
        .with_volume_marker(marker, timeout);
    let limit = getrlimit(Resource::Nofile);
    let current = Some(0);
    setrlimit(Resource::Nofile, Rlimit { current, ..limit }).unwrap();
    std::thread::scope(|scope| {
        // Only the marker needs a descriptor in this call.
        let call = scope.spawn(|| file_system.create_directory(&directory));
        std::thread::sleep(Duration::from_millis(300));
        setrlimit(Resource::Nofile, limit).unwrap();
        call.join().unwrap().unwrap();
    });
}
