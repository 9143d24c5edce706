package ringwatch.serve.iso;

import java.util.List;

/**
 * The elements that are read, by their whole path below {@code GrpHdr} or {@code CdtTrfTxInf}. An element of the same
 * name anywhere else, such as in supplementary data, is therefore never taken for one of them.
 */
enum Part {
    MESSAGE_ID("MsgId"),
    CREATED("CreDtTm"),
    COUNT("NbOfTxs"),
    CONTROL_SUM("CtrlSum"),
    TOTAL("TtlIntrBkSttlmAmt"),
    INSTRUCTION_ID("PmtId/InstrId"),
    END_TO_END_ID("PmtId/EndToEndId"),
    TRANSACTION_ID("PmtId/TxId"),
    UETR("PmtId/UETR"),
    AMOUNT("IntrBkSttlmAmt"),
    /** An attribute of the amount. */
    CURRENCY,
    ACCEPTED("AccptncDtTm"),
    /** Where version 13 has it. */
    NESTED_ACCEPTED("AddtlDtTm/AccptncDtTm"),
    PAYER_IBAN("DbtrAcct/Id/IBAN"),
    PAYER_OTHER("DbtrAcct/Id/Othr/Id"),
    PAYER_BIC("DbtrAgt/FinInstnId/BICFI", "DbtrAgt/FinInstnId/BIC"),
    PAYER_MEMBER("DbtrAgt/FinInstnId/ClrSysMmbId/MmbId"),
    PAYER_AGENT_OTHER("DbtrAgt/FinInstnId/Othr/Id"),
    PAYEE_IBAN("CdtrAcct/Id/IBAN"),
    PAYEE_OTHER("CdtrAcct/Id/Othr/Id"),
    PAYEE_BIC("CdtrAgt/FinInstnId/BICFI", "CdtrAgt/FinInstnId/BIC"),
    PAYEE_MEMBER("CdtrAgt/FinInstnId/ClrSysMmbId/MmbId"),
    PAYEE_AGENT_OTHER("CdtrAgt/FinInstnId/Othr/Id"),
    PAYER_ISSUER("DbtrAcct/Id/Othr/Issr"),
    PAYER_SCHEME("DbtrAcct/Id/Othr/SchmeNm/Cd", "DbtrAcct/Id/Othr/SchmeNm/Prtry"),
    PAYER_CLEARING_SYSTEM("DbtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd"),
    PAYER_PRIVATE_SYSTEM("DbtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Prtry"),
    PAYER_AGENT_ISSUER("DbtrAgt/FinInstnId/Othr/Issr"),
    PAYER_AGENT_SCHEME("DbtrAgt/FinInstnId/Othr/SchmeNm/Cd", "DbtrAgt/FinInstnId/Othr/SchmeNm/Prtry"),
    PAYEE_ISSUER("CdtrAcct/Id/Othr/Issr"),
    PAYEE_SCHEME("CdtrAcct/Id/Othr/SchmeNm/Cd", "CdtrAcct/Id/Othr/SchmeNm/Prtry"),
    PAYEE_CLEARING_SYSTEM("CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd"),
    PAYEE_PRIVATE_SYSTEM("CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Prtry"),
    PAYEE_AGENT_ISSUER("CdtrAgt/FinInstnId/Othr/Issr"),
    PAYEE_AGENT_SCHEME("CdtrAgt/FinInstnId/Othr/SchmeNm/Cd", "CdtrAgt/FinInstnId/Othr/SchmeNm/Prtry"),
    PAYER_BRANCH("DbtrAgt/BrnchId/Id"),
    PAYER_BRANCH_LEI("DbtrAgt/BrnchId/LEI"),
    PAYER_BRANCH_NAME("DbtrAgt/BrnchId/Nm"),
    PAYEE_BRANCH("CdtrAgt/BrnchId/Id"),
    PAYEE_BRANCH_LEI("CdtrAgt/BrnchId/LEI"),
    PAYEE_BRANCH_NAME("CdtrAgt/BrnchId/Nm"),
    PAYEE_BRANCH_COUNTRY("CdtrAgt/BrnchId/PstlAdr/Ctry"),
    PAYEE_AGENT_COUNTRY("CdtrAgt/FinInstnId/PstlAdr/Ctry");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> paths;

    Part(String... paths) {
        this.paths = List.of(paths);
    }

    List<String> paths() {
        return paths;
    }
}
