//! The walk-through of `docs/bank-guide.md`, run as written.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use crate::support::{BackgroundCommand, PROGRAM, TestCluster};

const GUIDE: &str = include_str!("../../../../../docs/bank-guide.md");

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
    let addresses = cluster.fetch_addresses();
    let program_directory = Path::new(PROGRAM).parent().unwrap().display();
    let run_script = |script: &str| {
        let result = BackgroundCommand::start_command(
            Command::new("sh")
                .args(["-euxc", script])
                .current_dir(root)
                .env(
                    "PATH",
                    format!("{program_directory}:{}", env::var("PATH").unwrap()),
                )
                .env("FINGERPRINT", genesis["fingerprint"].as_str().unwrap())
                .env("ADDRESSES", &addresses),
        )
        .wait_for_exit();
        assert_eq!(result.exit_code, Some(0), "{result:#?}");
    };
    run_script(&extract_script());

    let statement = fs::read_to_string(root.join("statement.csv")).unwrap();
    let entries = Vec::from_iter(statement.lines().skip(1));
    assert!(
        entries.len() == 3 && entries[2].contains("4907.50"),
        "{statement}"
    );
    assert_eq!(cluster.read_balance(1), "999999987.50");
    let statement = fs::read_to_string(root.join("statement.xml")).unwrap();
    assert!(statement.contains(">4932.50<"), "{statement}");
    let proof = cluster
        .run_command("receipt verify receipt.json --genesis genesis.json")
        .expect_success();
    assert!(proof.to_string().contains("invoice 2291"), "{proof}");

    // The BIC no longer resolves, but the report must not claim that the payment had no effect.
    let script =
        "heronfield governance propose rename.json set-directory-entry --bank-id 17 --bic OTHRDEFF
        enact_proposal rename
        ! heronfield submit payment.xml --config bank-1/bank.toml";
    let guide_script = extract_script();
    let (_, rest) = guide_script.split_once("enact_proposal() {").unwrap();
    let (body, _) = rest.split_once("\n}").unwrap();
    run_script(&format!("enact_proposal() {{{body}\n}}\n{script}"));
    let report = fs::read_to_string(root.join("payment.xml.pacs.002.2.xml")).unwrap();
    assert!(report.contains("AM05"), "{report}");
}
