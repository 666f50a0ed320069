//! The kind of a command, without its fields.

use heronfield_primitives::compact::implement_compact_enum;

use super::Command;

macro_rules! define_write_kinds {
    ($($variant:ident = $tag:literal $name:literal,)*) => {
        /// The variant of a [`Command`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum WriteKind {
            $(#[doc = concat!("[`Command::", stringify!($variant), "`].")] $variant,)*
        }

        implement_compact_enum!(<'a> WriteKind { $($tag => $variant),* });

        impl WriteKind {
            /// Returns the snake-case name.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }

        impl Command<'_> {
            /// Returns the variant of this command.
            pub fn get_kind(&self) -> WriteKind {
                match self {
                    $(Self::$variant { .. } => WriteKind::$variant,)*
                    Self::PostHoldInCurrency(_) => WriteKind::PostHold,
                    Self::AddKeyWithPermissions(_) => WriteKind::AddKey,
                }
            }
        }
    };
}

define_write_kinds! {
    Transfer = 0 "transfer",
    OpenAccount = 1 "open_account",
    SetAccountBlocks = 2 "set_account_blocks",
    CloseAccount = 3 "close_account",
    CreateHold = 4 "create_hold",
    PostHold = 5 "post_hold",
    VoidHold = 6 "void_hold",
    TransferGroup = 7 "transfer_group",
    AddKey = 8 "add_key",
    RetireKey = 9 "retire_key",
    Govern = 10 "govern",
    Marker = 11 "marker",
    CancelId = 12 "cancel_id",
    Tombstone = 13 "tombstone",
    OfferPayment = 40 "offer_payment",
    AnswerPayment = 41 "answer_payment",
    ReturnPayment = 42 "return_payment",
    SendNotice = 43 "send_notice",
    SetEncryptionKey = 44 "set_encryption_key",
    SetReceiving = 45 "set_receiving",
    Restrict = 81 "restrict",
    Fund = 82 "fund",
    Defund = 83 "defund",
    QueueTransfer = 95 "queue_transfer",
    CancelQueued = 96 "cancel_queued",
    SetUrgent = 97 "set_urgent",
}
