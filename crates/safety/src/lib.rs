//! The consensus key, the voting record and the voting rules.
