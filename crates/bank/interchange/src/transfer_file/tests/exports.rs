//! Columns and titles of accounting, payroll and bank exports in several languages.

use super::shapes::{assert_cases, assert_refusals, read_column, read_title};

#[test]
fn accept_descriptive_columns_of_exports() {
    assert_cases(
        "Notes=Second reminder, do not staple|Memo=Stop sign repair|Remarks=checked|Internal comment=ok|Narration=Being rent paid for May|\
         Particulars=Office chairs|Line description=Pending tray, oak|Purpose of payment=Goods|Reason=Overtime|Message=Thank you|\
         Remittance information=INV 77, 78|Vendor Name=Blocked Drains Ltd|Supplier No.=1|Supplier code=ACME|Payee=Hold Fast Marine|\
         Employee ID=0|First name=Skip|Surname=Li|Contact email=a@b.example|Phone=030 1234|Address line 1=1 Main St|Postcode=SW1A 1AA|\
         Cost Center=4711|Profit center=North|GL Code=6000|GL account=6000.10|Nominal code=7100|Project=Apollo|Job number=J12|\
         Invoice #=1001|Invoice Date=15/12/2020|PO Number=45000123|Document No=100045|Voucher=778|Batch ID=7|Contract=C-12|\
         Policy number=88123|Claim ref=77|Business unit=Retail|Legal entity=Acme GmbH|Tags=travel, q4|Class=Overhead|Expense type=Travel|\
         Created by=jsmith|Requested by=Anna|Entered on=2020-12-15 09:30|Posting date=2020-12-15|Fiscal year=2020|Pay period=2999-01|\
         Service period end=2999-01-31|Source system=SAP|External ID=ab12|Tax ID=12-3456789|VAT number=DE123456789|Job title=Clerk|\
         Verwendungszweck=Miete Januar|Buchungstext=Storno-Versicherung 2020|Belegnummer=1|Rechnungsdatum=15.12.2020|Kreditor=70001|\
         Sachkonto=4400|Kostenträger=12|Personalnummer=17|Sachbearbeiter=Frau Held|Name des Empfängers=Meier|Leistungszeitraum=01.01.2999-31.03.2999|\
         Libellé=Loyer janvier|N° de facture=12|Nom du fournisseur=Dupont|Motif=Honoraires|Date de facture=15/12/2020|Service=Achats|\
         Concepto=Nómina|Observaciones=Ninguna|Nombre del proveedor=Pérez SL|Centro de coste=12|Número de factura=7|\
         Causale=Affitto|Ragione sociale=Rossi SpA|Fornitore=Rossi|Descrição=Aluguel|Fornecedor=Silva|Histórico=Pagamento NF 12|\
         Omschrijving=Huur|Factuurnummer=12|Kostenplaats=300|Leverancier=Jansen|Tytuł przelewu=Czynsz|Kontrahent=Nowak|Poznámka=Nájem|\
         Variabilní symbol=2020001|Meddelande=Hyra|Viesti=Vuokra|Açıklama=Kira|Megjegyzés=Bérleti díj|Назначение платежа=Аренда|\
         Контрагент=ООО Ромашка|Περιγραφή=Ενοίκιο|取引先=山田商事|部門=営業|請求書番号=12|供应商名称=华为|用途=货款|적요=임대료|거래처=삼성|\
         ملاحظات=إيجار|הערות=שכירות|Keterangan=Sewa|Ghi chú=Tiền thuê|หมายเหตุ=ค่าเช่า|Warehouse=Leeds|Description (optional)=a|Note interne=a|Zahlungsempfänger=M|Tunniste=AB-2020-17|Kontaktní e-mail=a@b.example",
        read_column,
        Result::is_ok,
    );
}

#[test]
fn refuse_other_columns_of_exports() {
    assert_refusals(
        "Stage=Awaiting signature|Workflow=With legal|Progress=Needs second signer|Outcome=Bounced|Disposition=Quarantine|Decision=Later|\
         Review=Query raised|Phase=Proposal|Result=NSF|Queue=Sanctions|Ready=Not yet|Compliance=Escalated|Lifecycle=Archived|Flag=Red|\
         Status text=Open|Approval note=Waiting|Hold reason=Dispute|Block code=A|Action code=D|Release code=H|Payment block=R|\
         Checked by manager=no|Name verified=no|Supplier verified=not yet|Invoice disputed=partly|Employee left=2020-01-01|\
         Flow=Inbound|Movement=Collection|Way=In|Nature=Receipt|Method=Cheque|Instrument=DD|Document type=Credit memo|Posting key=31|\
         Measure=Grand|Magnitude=Lac|UoM=K|Basis=Per mille|Levy=5|Retention=250|Holdback=10|Advance=100|Offset=40|Instalments=3|Share=50|\
         Already settled=120|Credit note=12.50|Pay at month end=2999-01-31|Deferral end=2999-01-31|Grace period=2999-01-31|\
         Payment period=2999-01-31|Embargo end=2999-01-31|Waiting period=30|Timing=Next Friday|Run=Month end|Terms=Net 30|Delay=T+2|\
         Pay by=Friday|Posting date=next week|Invoice date=2999-01-31|Note=2999-01-31|Comment=pay on 31.01.2999|Remarks=CANCELLED|Memo=on hold|\
         Bearbeitungsstand=In Prüfung|Zahlsperre=A|Freigabe=ausstehend|Richtung=Eingang|Belegart=Gutschrift|Einbehalt=50|Gegenkonto=7|\
         Ausgeführt am=05.01.2020|Zahlungsziel=30 Tage|Sperrvermerk=Rücksprache|Étape=À signer|Sens=Encaissement|Acompte=100|Bon à payer=En cours|\
         Situación=En revisión|Sentido=Cobro|Anticipo=200|Fecha de anulación=05/01/2020|Esito=Da firmare|Segno=Avere|Situação=Aguardando|\
         Fase=Wacht op akkoord|Soort=Incasso|Af Bij=Bij|Stan=Do akceptacji|Stav=Čeká|Tila=Odottaa|Durum=Beklemede|Állapot=Függőben|\
         Состояние=На подписи|Κατάσταση=Εκκρεμεί|承認=待ち|入出金=入金|审批=待审|单位=万|결재=대기|الحالة=معلق|الوحدة=ألف|หน่วย=พัน|Trạng thái=Chờ duyệt|\
         =ask Bob first|=x|Hold note=dispute|Sperr-Nr=J|Note sent=no|Konto=4711|Kunto=10115|Return date=2020-01-05|Pankkitili=FI2112345600000785|Kerroin=x1000|Maksu=EUR500",
        read_column,
        "column",
    );
}

#[test]
fn accept_plain_titles_of_exports() {
    assert_cases(
        "Northwind Traders|ACME HOLDINGS PLC|Accounts payable|Quarterly settlements|Exported from SAP|Generated by the treasury system|\
         Internal use only|Weekly wages|Outgoing transfers|Bank of Scotland|Acme Ltd: January payroll|Payment run: 17|Department: Finance|\
         Report: Supplier payments|Source: ERP|User: jsmith|Printed: 15.12.2020|Batch: 7|Rows: 25|Virements fournisseurs|Pagos a proveedores|\
         Bonifici di gennaio|Überweisungen an Lieferanten|Betalingen leveranciers|Lista przelewów|Реестр платежей|山田商事|付款清单|\
         Erstellt von: Meier|Société : Dupont SA|Utility bills|Liquidity management|Paid by Acme Ltd|Amounts do not include VAT|Do not reply|netto EUR|Jan. EUR",
        read_title,
        Result::is_ok,
    );
}

#[test]
fn refuse_titles_in_unknown_words() {
    assert_refusals(
        "Awaiting signature|Under review|Still to sign|Payment proposal|Payments awaiting signature|Stage: with legal|Flow: inbound|Magnitude: grand|Timing: next Friday|Holdback: 10|\
         À faire signer|Ainda por assinar|Bearbeitungsstand: in Prüfung|Soort: incasso|На подписи|承認：待ち",
        read_title,
        "the title",
    );
}

/// The name of a company has the same shape.
#[test]
#[should_panic(expected = "the file is paid")]
fn refuse_capitalized_title_that_is_a_status_in_unknown_words() {
    let result = read_title("Wartet auf Unterschrift");
    assert!(result.is_err(), "the file is paid");
}
