//! CSV files with titles, other columns, two readings or control totals.

use std::fs::File;
use std::io::{Read, Write};
use std::process::{Command, Stdio};

use rustix::pty::{OpenptFlags, grantpt, ioctl_tiocgptpeer, openpt, unlockpt};

use super::csv::{HEADER, TERMS};
use super::{format_balance, write_file};
use crate::support::{IsoPayment, PROGRAM, TestCluster};

const PROMPT: &str = "Type yes to send them: ";

#[test]
fn pay_a_file_with_other_text_only_once_that_is_named() {
    let cluster = TestCluster::start_cluster("");
    let cases = [
        ("Wartet auf Unterschrift", "", ""),
        ("Payroll slipped 2027-01-05 - 2027-02-28", "", ""),
        ("Do not copy or circulate", "", ""),
        (
            "Smart Move Ltd payroll period: 2027-01-05 to 2999-01-18",
            "",
            "",
        ),
        ("", "note", "CFO says skip this one"),
        ("", "note", "Refund. Duplicate payment"),
        ("", "Tila", "odottaa"),
        ("", "顧客ID", "C-7"),
    ];
    for (index, (title, name, value)) in (0..).zip(cases) {
        let text =
            format!("{title}\n{HEADER},currency,{name}\na-{index},{TERMS},1.00,EUR,{value}\n");
        let option = match name {
            "" => "--ignore-titles".into(),
            name => format!("--ignore-column {name}"),
        };
        cluster
            .submit_csv(&text, "--ignore-column other")
            .expect_failure(&format!("\"{title}{value}\""))
            .expect_failure(option.split(' ').next().unwrap());
        assert_eq!(cluster.read_balance(2), format_balance(100 * index));
        cluster.submit_csv(&text, &option).expect_success();
        // The file is refused again, but is found to be paid.
        assert_eq!(
            cluster.submit_csv(&text, "").expect_success()["applied_count"],
            1
        );
        assert_eq!(cluster.read_balance(2), format_balance(100 * (index + 1)));
    }
    cluster
        .submit_csv(format!("顧客{HEADER}\nC-7,{TERMS},2.00\n"), "")
        .expect_failure("the header lacks the column id");
}

#[test]
fn refuse_a_row_with_two_readings() {
    let cluster = TestCluster::start_cluster("");
    cluster
        .submit_csv(format!("{HEADER},reference\nb-1,{TERMS},33,1415\n"), "")
        .expect_failure("two readings");
    let header = HEADER.replace("amount", "reference,amount,centre");
    let text = format!("{header}\nc-1,{TERMS},Invoices 1001,1002,1234\n");
    cluster
        .submit_csv(&text, "")
        .expect_failure("unconfirmed text");
    cluster
        .submit_csv(&text, "--ignore-column centre")
        .expect_failure("two readings");
    assert_eq!(cluster.read_balance(2), format_balance(0));
}

#[test]
fn ignore_the_titles_and_columns_that_the_configuration_names() {
    let cluster = TestCluster::start_cluster("");
    let text = format!("Payroll\n{HEADER},Cost centre\na-1,{TERMS},5.00,North\n");
    let listing = cluster.submit_csv(&text, "--dry-run").expect_success();
    assert_eq!(listing["transfers"][0]["amount"], "5.00");
    assert_eq!(listing["titles"][0]["text"], "Payroll");
    assert_eq!(listing["other_columns"][0]["values"][0]["text"], "North");

    let settings = "\n[csv]\nignored_columns = ['cost centre']\nignored_titles = ['Payroll']\n";
    write_file(
        &cluster,
        "bank-1/bank.toml",
        &(cluster.read_file("bank-1/bank.toml") + settings),
    );
    cluster
        .submit_csv(text.replace("Payroll", "Payroll DRAFT"), "")
        .expect_failure("Payroll DRAFT");
    cluster.submit_csv(&text, "").expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn refuse_a_file_that_differs_from_its_control_totals() {
    let cluster = TestCluster::start_cluster("");
    let start = format!("{HEADER}\na-1,{TERMS},5.00\n");
    let check_refusals = || {
        cluster
            .submit_csv(&start, "--count 2")
            .expect_failure("--count is 2");
        cluster
            .submit_csv(&start, "--total 12.5")
            .expect_failure("--total is 12.50");
        cluster
            .submit_csv(format!("{start},,,,12.50\n"), "")
            .expect_failure("the total in row 3");
    };
    check_refusals();
    cluster
        .submit_csv(IsoPayment::FIRST.format_payment(), "--total 9")
        .expect_failure("add up to 8.50");
    assert_eq!(cluster.read_balance(2), format_balance(0));
    cluster
        .submit_csv(
            format!("{start}a-2,{TERMS},7.50\n,,,,12.50\n"),
            "--count 2 --total 12.50",
        )
        .expect_success();
    check_refusals();
    assert_eq!(cluster.read_balance(2), format_balance(1250));
}

/// Submits `text` at a pseudo-terminal, and types `answer` at the prompt. Returns whether the command succeeded, and
/// what the terminal displayed.
fn submit_at_terminal(cluster: &TestCluster, text: &str, answer: &str) -> (bool, String) {
    write_file(cluster, "rows.csv", text);
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut controller = File::from(openpt(flags).unwrap());
    grantpt(&controller).unwrap();
    unlockpt(&controller).unwrap();
    let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
    let mut child = Command::new(PROGRAM)
        .current_dir(cluster.directory.get_root())
        .args(["submit", "rows.csv", "--config", "bank-1/bank.toml"])
        .stdin(terminal.try_clone().unwrap())
        .stdout(Stdio::null())
        .stderr(terminal)
        .spawn()
        .unwrap();
    let (mut output, mut buffer) = (Vec::new(), [0; 4096]);
    // The read fails once the command has exited.
    while let Ok(length @ 1..) = controller.read(&mut buffer) {
        output.extend(&buffer[..length]);
        if output.ends_with(PROMPT.as_bytes()) {
            controller.write_all(answer.as_bytes()).unwrap();
        }
    }
    (
        child.wait().unwrap().success(),
        String::from_utf8(output).unwrap(),
    )
}

#[test]
fn ask_at_a_terminal_before_paying_a_file_with_other_text() {
    const END_OF_FILE: &str = "\x04";
    let cluster = TestCluster::start_cluster("");
    let text =
        format!("DRAFT\x1b[8m\n{HEADER},note\na-1,{TERMS},5.00,\na-2,{TERMS},7.50,skip this one\n");
    for (answer, expected_change) in [("no\n", 0), ("\n", 0), (END_OF_FILE, 0), ("yes\n", 1250)] {
        let (is_success, output) = submit_at_terminal(&cluster, &text, answer);
        for expected in [
            r"DRAFT\u{1b}[8m",
            "row 4: skip this one",
            "Total: 12.50 EUR",
            "all 2 transfers",
        ] {
            assert!(
                output.contains(expected),
                "expected={expected} output={output}"
            );
        }
        assert!(!output.contains("\x1b[8m"), "output={output:?}");
        assert_eq!(is_success, expected_change > 0, "output={output}");
        assert_eq!(cluster.read_balance(2), format_balance(expected_change));
    }
    let rows =
        String::from_iter((0..201).map(|index| format!("b-{index},{TERMS},1.00,n{index}\n")));
    for (text, is_paid) in [
        (format!("{HEADER},note\n{rows}"), false),
        (format!("Title\n{HEADER}\nc-1,{TERMS},many\n"), false),
        (format!("{HEADER}\nc-1,{TERMS},1.00\n"), true),
    ] {
        let (is_success, output) = submit_at_terminal(&cluster, &text, "yes\n");
        assert!(
            is_success == is_paid && !output.contains(PROMPT),
            "output={output}"
        );
    }
    assert_eq!(cluster.read_balance(2), format_balance(1350));
}
