//! Rewrites the elements of the 2006 messages, whose root is named after the message, as later versions have them.

use crate::element::Element;

/// The length of the code of a clearing system, with which an external member id starts, as in `DEBLZ37040044`.
const SYSTEM_CODE_LENGTH: usize = 5;

pub(super) fn upgrade_element(element: &mut Element) {
    let children = std::mem::take(&mut element.children);
    for child in children {
        let is_text = child.children.is_empty();
        match (&*element.name, &*child.name) {
            // It describes how the transactions are spread over `PmtInf`.
            ("GrpHdr", "Grpg") if is_text => {}
            ("FinInstnId", "CmbndId" | "NmAndAdr") if child.text.is_empty() => {
                let mut identifiers = child.with_name("FinInstnId");
                upgrade_element(&mut identifiers);
                element.children.extend(identifiers.children);
            }
            ("FinInstnId", "PrtryId") | ("Id", "PrtryAcct") => {
                element.children.push(child.with_name("Othr"))
            }
            ("Id", "BBAN" | "UPIC") => {
                let scheme = Element::from_text("SchmeNm/Cd", &child.name);
                element.children.push(Element::from_children(
                    "Othr",
                    [child.with_name("Id"), scheme],
                ));
            }
            ("ClrSysMmbId", "Prtry") => element.children.push(child.with_name("MmbId")),
            ("ClrSysMmbId", "Id") if is_text && child.text.is_char_boundary(SYSTEM_CODE_LENGTH) => {
                let (system, number) = child.text.split_at(SYSTEM_CODE_LENGTH);
                element.children.extend([
                    Element::from_text("ClrSysId/Cd", system),
                    Element::from_text("MmbId", number),
                ]);
            }
            ("ClrSys", "ClrSysId") => element.children.push(child.with_name("Cd")),
            ("PmtTpInf", "CtgyPurp") if is_text => element
                .children
                .push(Element::from_text("CtgyPurp/Cd", child.text)),
            _ => {
                let mut child = child;
                upgrade_element(&mut child);
                element.children.push(child);
            }
        }
    }
}
