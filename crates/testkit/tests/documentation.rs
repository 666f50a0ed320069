//! The list of promises stays in step with the tests.

use std::fs;
use std::path::Path;

use walkdir::WalkDir;

#[test]
fn find_every_test_that_the_promises_name() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let paths = WalkDir::new(root.join("crates"))
        .into_iter()
        .map(|entry| entry.unwrap().into_path());
    let sources: String = paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "rs"))
        .map(|path| fs::read_to_string(path).unwrap())
        .collect();
    let page = fs::read_to_string(root.join("docs/promises.md")).unwrap();
    let is_test_name = |text: &&str| text.matches('_').count() >= 2 && !text.contains(' ');
    let names: Vec<_> = page.split('`').filter(is_test_name).collect();
    assert!(names.len() > 35, "names={names:?}");
    let missing_names = names
        .iter()
        .filter(|name| !sources.contains(&format!("fn {name}(")));
    assert_eq!(Vec::from_iter(missing_names), [""; 0].each_ref());
}
