//! The documentation names only tests and source files that exist.

use std::fs;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

const ROOT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

fn list_files(directory: &str, extension: &str) -> Vec<PathBuf> {
    WalkDir::new(Path::new(ROOT_PATH).join(directory))
        .into_iter()
        .map(|entry| entry.unwrap().into_path())
        .filter(|path| path.extension() == Some(extension.as_ref()))
        .collect()
}

fn read_test_map() -> String {
    fs::read_to_string(Path::new(ROOT_PATH).join("crates/testing/README.md")).unwrap()
}

#[test]
fn list_every_mutation_in_the_test_map() {
    let page = read_test_map();
    let patch_paths = list_files("mutations", "patch");
    assert!(!patch_paths.is_empty());
    for path in patch_paths {
        let name = path.file_stem().unwrap().to_str().unwrap();
        assert!(page.contains(&format!("`{name}`")), "{name} is not listed");
    }
}

#[test]
fn find_every_test_that_the_promises_name() {
    let sources: String = list_files("crates", "rs")
        .iter()
        .map(|path| fs::read_to_string(path).unwrap())
        .collect();
    let page = read_test_map();
    let is_test_name = |text: &&str| text.matches('_').count() >= 2 && !text.contains(' ');
    let names: Vec<_> = page.split('`').filter(is_test_name).collect();
    assert!(names.len() > 35, "names={names:?}");
    let missing_names = names
        .iter()
        .filter(|name| !sources.contains(&format!("fn {name}(")));
    assert_eq!(Vec::from_iter(missing_names), [""; 0].each_ref());
}

#[test]
fn find_every_source_file_that_a_page_names() {
    let source_paths = list_files("crates", "rs");
    let mut name_count = 0;
    for page_path in list_files("docs", "md") {
        let page = fs::read_to_string(&page_path).unwrap();
        for name in page
            .split('`')
            .filter(|text| text.ends_with(".rs") && !text.contains(' '))
        {
            name_count += 1;
            assert!(
                source_paths.iter().any(|path| path.ends_with(name)),
                "{page_path:?} names {name}"
            );
        }
    }
    assert!(name_count > 10, "name_count={name_count}");
}
