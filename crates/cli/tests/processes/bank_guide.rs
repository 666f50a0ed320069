//! The walk-through of `docs/bank-guide.md`, run as written.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use crate::support::{BackgroundCommand, PROGRAM, TestCluster};

const GUIDE: &str = include_str!("../../../../docs/bank-guide.md");

fn extract_script() -> String {
    let section = GUIDE
        .split("\n## ")
        .find(|section| section.starts_with("Walk-through"))
        .unwrap();
    section
        .split("```sh\n")
        .skip(1)
        .map(|block| block.split_once("```").unwrap().0)
        .collect()
}

#[test]
fn take_a_new_bank_from_its_key_to_a_verified_receipt() {
    let cluster = TestCluster::start_cluster("");
    let root = cluster.directory.get_root();
    let genesis = cluster
        .run_command("genesis show genesis.json")
        .expect_success();
    let addresses = Vec::from_iter(
        cluster
            .fetch_report()
            .replicas
            .into_iter()
            .map(|replica| replica.address),
    );
    let program_directory = Path::new(PROGRAM).parent().unwrap().display();
    let result = BackgroundCommand::start_command(
        Command::new("sh")
            .args(["-euxc", &extract_script()])
            .current_dir(root)
            .env(
                "PATH",
                format!("{program_directory}:{}", env::var("PATH").unwrap()),
            )
            .env("FINGERPRINT", genesis["fingerprint"].as_str().unwrap())
            .env("ADDRESSES", addresses.join(",")),
    )
    .wait_for_exit();
    assert_eq!(result.exit_code, Some(0), "{result:#?}");

    let statement = fs::read_to_string(root.join("statement.csv")).unwrap();
    let entries = Vec::from_iter(statement.lines().skip(1));
    assert!(
        entries.len() == 3 && entries[2].contains("4907.50"),
        "{statement}"
    );
    assert_eq!(cluster.read_balance(1), "1000000012.50");
    let proof = cluster
        .run_command("receipt verify receipt.json --genesis genesis.json")
        .expect_success();
    assert!(proof.to_string().contains("invoice 2291"), "{proof}");
}
