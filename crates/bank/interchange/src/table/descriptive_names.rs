//! The allow list of column names. A name that it lacks causes a refusal, never a payment.

use std::sync::LazyLock;

use super::vocabulary::{DESCRIPTIVE_SUFFIXES, TermSet, Words};
use crate::text::{is_currency_sign, normalize_digits};

/// Nouns that make a name descriptive as its last word, whatever precedes them. Those of a note do so as any word.
const NOTE_HEADS: &str = "note notes comment comments remark remarks description desc descr memo text \
    details narrative narration info information purpose *bemerkung *bemerkungen *kommentar *notiz \
    *notizen *beschreibung *bezeichnung *text *zweck *omschrijving particulars annotation explanation metadata \
    anmerkung* commentaire* remarque* observation* libelle intitulé concepto comentario* observacion* nota \
    notas descripcion detalle* glosa causale commento commenti observação observações comentário* opmerking* \
    *beschrijving désignation toelichting mededeling notitie* opis uwagi komentarz* poznámk* popis *beskrivning *beskrivelse anteckning* \
    notat *tekst kommentti* selite kuvaus lisätiedot açıklama* megjegyzés* közlemény descriere detalii \
    explicatii observații napomena opomba piezīmes pastabos märkus назначение примечани* комментари* описание \
    призначення примітка коментар περιγραφή σχόλια αιτιολογία コメント 注記 附言 描述 적요 ملاحظات הערות keterangan \
    catatan ghichú หมายเหตุ 備考 摘要 メモ 备注 備註 说明 비고 메모";
const NAME_HEADS: &str = "*name names surname initials address email mail phone *adresse *naam *namn *navn \
    *nimi 名 名称 名稱 名前 이름 명";
const AUTHOR_HEADS: &str = "preparedby createdby enteredby requestedby submittedby checkedby reviewedby \
    postedby orderedby raisedby issuedby exportedby generatedby printedby updatedby modifiedby verifiedby \
    uploadedby addedby bookedby inputby erstelltvon erfasstvon geprüftvon créépar creadopor";
const IDENTIFIER_HEADS: &str = "id uuid guid no *nr nbr num number *nummer *numero ref reference \
    *referenz *referentie *referens *kenmerk uetr subcategory iban bic category centre center 番号 编号 編號 单号 번호";
/// Nouns that do so as the first word, in the languages that put them there.
const LEADING_HEADS: &str = "nameof descriptionof purposeof detailsof nom nombre nome nazwa název numéro número numero numer číslo nr référence \
    referencia referência riferimento libellé descripción descrição descrizione номер наименование";
const DATE_HEADS: &str = "date *datum buchungstag *dato *päivä pvm time timestamp datetime fecha data tarihi дата \
    ημερομηνία 日 日付 日期 일자 วันที่ تاريخ תאריך";
/// The other words that the name of a date may have. A past `Return date` is a status.
const DATE_QUALIFIERS: &str = "posting booking entry transaction txn trade delivery shipping issue request \
    export import approval hire start from to expense purchase sale work accounting reporting record buchung \
    zahlung liefer leistung erstellung erfassung bestell boeking betaal comptable émission livraison \
    paiement emisión contable pago emissione registrazione pagamento emissão wystawienia 支払 計上 取引 \
    請求 発行 作成 交易 开票 记账 거래 작성 счета документа проводки создания";
/// Events whose time says nothing about whether a row is in effect.
const EVENTS: &str = "created creation entered booked posted issued received requested submitted exported \
    generated printed updated modified lastupdated lastmodified opened erstellt erfasst gebucht créé creado";

/// Words that are descriptive in a name that has no unlisted word.
const NOTE_WORDS: &str = "reason message subject label tag tags keyword title summary content context \
    advice основание paymentreason reasonforpayment transferreason remittance designation other misc miscellaneous extra \
    additional custom unused spare goods hinweis vermerk betreff grund zahlungsgrund sonstiges belegfeld motif \
    objet communication divers motivo asunto oggetto histórico tytuł zpráva meddelande melding viesti 内容 \
    件名 用途 品目 品名 事由 내용 الوصف البيان תיאור nộidung diễngiải รายละเอียด विवरण टिप्पणी";
/// People, organizations, places and their attributes.
const NAME_WORDS: &str = "customer client supplier vendor company payee beneficiary recipient payer sender \
    receiver counterparty creditor debtor merchant partner contractor employee staff member person user \
    author owner holder manager approver requester requestor preparer operator contact tenant landlord student \
    patient organization organisation entity subsidiary business businessunit department dept division team \
    project branch office store site location region area province county city town street country \
    nationality language gender sex salutation role job bank initiator originator remitter clerk agent broker buyer seller purchaser consultant freelancer \
    worker assignee reviewer supervisor accountant analyst officer lead responsible sponsor donor provider \
    carrier insurer insured claimant borrower lender investor shareholder guest driver doctor teacher party \
    firm institution corporation agency school club unitname desk section function practice district \
    territory zone market place venue warehouse plant depot facility building floor room shop outlet hotel \
    property apartment flat house premises kontoinhaber titulaire titular intestatario área brand username nickname alias profession occupation zahlungsempfänger begünstigter partner \
    mitglied mieter gesellschaft niederlassung objekt lager raisonsociale destinataire employé responsable \
    entreprise établissement destinatario acreedor solicitante sede ufficio ontvanger crediteur relatie \
    vestiging anställd ansatt företag 得意先 社員 従業員 受取人 振込先 店舗 拠点 员工 公司 经办人 门店 사원 수취인 회사 empfänger auftraggeber kunde lieferant kreditor \
    debitor firma mitarbeiter sachbearbeiter bearbeiter ansprechpartner inhaber abteilung bereich filiale \
    standort werk projekt ort stadt straße strasse land sprache geschlecht anrede titel fournisseur \
    bénéficiaire société salarié tiers prénom service département agence projet ville pays langue proveedor \
    cliente beneficiario empresa empleado apellido departamento sucursal proyecto ciudad país fornitore \
    ragionesociale razónsocial azienda dipendente cognome reparto progetto città fornecedor beneficiário \
    favorecido funcionário filial projeto cidade leverancier klant begunstigde bedrijf werknemer medewerker \
    afdeling plaats provincie taal aanhef geslacht kontrahent odbiorca dostawca klient pracownik dział kraj \
    dodavatel odběratel příjemce oddělení leverantör leverandør mottagare modtager mottaker kund avdelning \
    afdeling saaja toimittaja asiakas osasto alıcı müşteri tedarikçi departman контрагент получатель \
    плательщик поставщик клиент сотрудник фио отдел подразделение организация проект 取引先 仕入先 支払先 \
    顧客 部門 部署 担当 担当者 支店 会社 供应商 客户 收款人 部门 项目 거래처 부서 담당자";
/// Documents, classifications and counts.
const IDENTIFIER_WORDS: &str = "invoice inv bill order po purchaseorder salesorder document doc voucher \
    receipt contract policy claim case ticket batch journal row line item index idx pos position seq \
    sequence serial page quantity qty count hours priority level version rank class group segment \
    costcentre costcenter profitcentre profitcenter costcode gl glaccount ledgeraccount expenseaccount \
    accountcode nominal budget fund programme program campaign product sku source system channel file url \
    link attachment tenancy shift payrun paymentrun expense typeofexpense affaire asset vehicle equipment event course trip activity task work workorder matter \
    deal trade portfolio book ledger scheme plan grant award appeal cause topic theme sector industry family \
    series model part material article lot shipment consignment container tracking booking reservation \
    lease loan mortgage licence license permit subscription membership registration application quote \
    statement timesheet paygrade grade band tier dimension wbs cc coa costelement accountingcode analysis \
    record entry counter ordinal sno srno slno hash checksum token correlation trace session origin sheet \
    kost rg artikel anlage vorgang aktenzeichen gruppe quelle réf dossier contrat rubrique analytique \
    expediente contrato partida commessa pratica betalingskenmerk kostendrager zakázka středisko paycode taxcode vatcode sortcode accounttype expensetype costtype customertype \
    suppliertype vendortype zip postcode postal telephone tel mobile fax month week quarter year paymonth \
    payweek bookingmonth unnamed0 beleg rechnung auftrag bestellung vertrag zeile menge rang kategorie \
    kostenstelle kostenträger kostenart sachkonto mandant buchungskreis steuerschlüssel plz postleitzahl telefon facture \
    commande pièce ligne catégorie centredecoût factura pedido categoría centrodecoste centrodecosto \
    fattura ordine categoria centrodicosto fatura notafiscal centrodecusto documento factuur kenmerk \
    kostenplaats categorie grootboek faktura kategoria kategori lp variabilnísymbol ocr kid viite lasku \
    kustannuspaikka kostnadsställe договор документ категория инн 請求書 伝票 科目 勘定科目 序号 发票 类别";
/// Words that only join or qualify others.
const FILLER_WORDS: &str = "of the and or to for de du des del der di da do van n code first last middle full short \
    long home internal external our your their main sub legal free ship billing column col field optional primary secondary parent original local my unknown spend lfd przelewu платежа コード 代码";

/// A future date under one of these is that of the period that is paid for, or a birth in the last century.
const PERIODS: &str = "period periodend periodenddate periodending periodstart periodfrom periodto \
    payperiod payperiodend payperiodenddate payperiodending end enddate through month monthend week \
    weekending quarter year yearend zeitraum periode période periodo período monat quartal woche jahr mois \
    mes dateofbirth birthdate dob geburtsdatum";
const PERIOD_QUALIFIERS: &str = "service billing invoice contract lease rent rental cover coverage policy \
    subscription reporting accounting fiscal financial tax salary payroll leistungs abrechnungs miet geschäfts";

/// What the name of a column says about its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ColumnKind {
    Note,
    /// People, organizations or places, which may equal a term, as `AMD` and `Held` do.
    Name,
    Identifier,
    Date,
    Period,
    Unknown,
}

impl ColumnKind {
    /// Returns the kind of the column `name`, and whether each word of `name` is listed.
    pub(super) fn classify_name(name: &str) -> (Self, bool) {
        static LISTED_TERMS: LazyLock<TermSet> = LazyLock::new(|| {
            let heads = [NOTE_HEADS, NAME_HEADS, IDENTIFIER_HEADS, LEADING_HEADS];
            let words = [NOTE_WORDS, NAME_WORDS, IDENTIFIER_WORDS, FILLER_WORDS];
            TermSet::new(&[heads, words].concat())
        });
        static DATE_TERMS: LazyLock<TermSet> = LazyLock::new(|| {
            let words = [NAME_WORDS, IDENTIFIER_WORDS, FILLER_WORDS];
            TermSet::new(&[[DATE_HEADS, DATE_QUALIFIERS, EVENTS], words].concat())
        });
        static FILLERS: LazyLock<TermSet> = LazyLock::new(|| TermSet::new(&[FILLER_WORDS]));
        let name = normalize_digits(name)
            .replace('#', " no ")
            .replace('°', "r");
        let words = Words::split_text(&name);
        let is_listed = words.is_covered_by(&LISTED_TERMS);
        let has_word = |terms| is_listed && words.contains_any(terms);
        let has_head = |heads| words.ends_with_any(heads) || has_word(heads);
        let kind = if name.contains(|next| matches!(next, '?' | '%') || is_currency_sign(next)) {
            Self::Unknown
        } else if words.equals_any(PERIODS) || words.is_compound([PERIOD_QUALIFIERS, PERIODS]) {
            Self::Period
        } else if (words.contains_any(DATE_HEADS) && words.is_covered_by(&DATE_TERMS))
            || words.equals_any(EVENTS)
            || words.is_compound([EVENTS, "at on am le el"])
        {
            Self::Date
        } else if has_head(IDENTIFIER_HEADS) {
            Self::Identifier
        } else if has_head(NAME_HEADS)
            || words.ends_with_any(AUTHOR_HEADS)
            || words.ends_with_any(DESCRIPTIVE_SUFFIXES)
        {
            Self::Name
        } else if words.contains_any(NOTE_HEADS) || has_word(NOTE_WORDS) {
            Self::Note
        } else if has_word(NAME_WORDS) {
            Self::Name
        } else if words.starts_with_any(LEADING_HEADS)
            || (is_listed && !words.is_covered_by(&FILLERS))
        {
            Self::Identifier
        } else {
            Self::Unknown
        };
        (kind, is_listed && kind != Self::Unknown)
    }
}

/// Returns whether `words` has one that is descriptive in a column name.
pub(super) fn has_descriptive_word(words: &Words) -> bool {
    [NOTE_HEADS, NOTE_WORDS, NAME_WORDS, IDENTIFIER_WORDS, EVENTS]
        .iter()
        .any(|terms| words.contains_any(terms))
}
