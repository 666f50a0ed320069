//! The exit code of a command depends only on its result.

use std::process::Command;

use crate::support::PROGRAM;

/// The library stands for AWS-LC, whose destructor makes a late TLS handshake of another thread abort.
#[test]
fn exit_without_running_the_destructors_of_libraries() {
    let directory = tempfile::tempdir().unwrap();
    let source = "void abort(void); __attribute__((destructor)) void fail(void) { abort(); }";
    std::fs::write(directory.path().join("library.c"), source).unwrap();
    let status = Command::new("cc")
        .args(["-shared", "-fPIC", "library.c", "-o", "library.so"])
        .current_dir(&directory)
        .status();
    assert!(status.unwrap().success());
    for (arguments, expected_code) in [("keys bank bank --bank-id 1", 0), ("keys show absent", 1)] {
        let output = Command::new(PROGRAM)
            .args(arguments.split(' '))
            .env("LD_PRELOAD", directory.path().join("library.so"))
            .current_dir(&directory)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
}
