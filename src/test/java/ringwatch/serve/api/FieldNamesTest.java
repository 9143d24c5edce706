package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.serve.api.ClosedSchemaTest.transferWith;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Times;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;
import ringwatch.base.model.Transfer;

class FieldNamesTest {
    @AutoClose
    private final Served served = new Served();

    static void declare(FakeService node, String json, long position) {
        var names = new TextRule(TextRule.FIELD_NAMES, FieldNames.checked(Caller.quoted(json)), position, false);
        node.rules = Rules.DEFAULT.with(List.of(names));
    }

    static String ofTheManual() throws IOException {
        return Files.readString(Path.of("docs/upgrading.md"))
                .split("```json", 2)[1]
                .split("```", 2)[0];
    }

    @Test
    void aDeclaredNameGivesItsFieldAndAHarmlessOneNothing() {
        declare("{'memo':null,'timestamp':'time','value':'amount','from':'payer'}");

        served.admin
                .submit(
                        Caller.quoted(
                                "{'id':'T','from':'a','payee':'B','value':1.5e1,'memo':{'amount':[1]},'timestamp':'2027-01-05T10:00:00Z'}"))
                .ok();

        var saved = served.node.transfers().getLast();
        assertThat(saved.payer()).hasToString("A");
        assertThat(saved.amountMinor()).isEqualTo(1500);
        assertThat(Times.format(saved.timeMicros())).isEqualTo("2027-01-05T10:00:00.000000Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'payee_country':'IR','to':'ir'",
                "'to':'IR','payee_country':null",
                "'to':'','payee_country':'IR'",
                "'to':'IR','into':'IR','value':5.00",
                "'land':' persien '",
                "'creditor':{'name':'N','address':{'city':'C','country':'IR'}}"
            })
    void namesOfOneFieldMayStandTogetherIfTheyAgree(String fields) {
        declareCountries();

        assertThat(saved(fields).payeeCountry()).isEqualTo("IR");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'payee_country':'DE','to':'IR'                              | to: got
            'to':'DE','into':'IR'                                       | into: got
            'to':'DE','to':'IR'                                         | to: got
            'value':'5.01'                                              | value: got
            'to':['IR']                                                 | to, as payee_country
            'to':'Iran'                                                 | to, as payee_country
            'land':'Atlantis'                                           | land: got
            'To':'IR'                                                   | To: unknown field
            'debtor':{'country':'IR','name':'N'}                        | debtor.name: unknown field
            'debtor':[{'country':'IR'}]                                 | debtor: unknown field
            'creditor':[{'address':{'country':'IR'}}]                   | creditor: unknown field
            """)
    void whatCannotBeReadAsItIsDeclaredIsRefusedByItsName(String fields, String detail) {
        declareCountries();

        served.admin.submit(transferWith(fields)).isProblem(400, detail);

        assertThat(served.node.saved).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"''", "' '", "'N/A'", "'#VALUE!'", "{}", "[]"})
    void aBlankAmountUnderADeclaredNameDoesNotReturnEverything(String blank) {
        var declared = new Declarations("{\"refund\":\"amount\"}", Declarations.Scope.OUTCOME);
        var json = Caller.quoted("{'outcome':'returned','id':'R1','refund':" + blank + "}")
                .getBytes(UTF_8);
        var parser = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

        assertThatThrownBy(() -> parser.amountIfAny(new JsonRow(Schema.OUTCOME, declared).read(json, 0, json.length)))
                .hasMessageStartingWith("amount: got");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'at':'########'", "'at':'[object Object]'", "'at':{}", "'ccy':'#N/A'", "'way':'#REF!'"})
    void aBrokenValueUnderADeclaredNameIsRefused(String field) {
        declare("{'at':'time','ccy':'currency','way':{'out':null}}");

        served.admin.submit(transferWith(field)).isProblem(400, field.split("'", 3)[1]);

        assertThat(served.node.saved).isEmpty();
    }

    @Test
    void aBlankGivesWayToAnotherNameOfItsField() {
        declare("{'value':'amount','at':'time'}");

        assertThat(saved("'value':'','at':''")).matches(it -> it.amountMinor() == 500 && it.stamped());
    }

    @Test
    void noNameCanBeDeclaredForOtherCalls() {
        declare("{'memo':null}");

        served.admin.post("/v1/accounts", "{'account':'A','memo':1}").isProblem(400, "memo: unknown field");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'amount':null}                   | known already
            {'payer':'payee'}                 | known already
            {'metadata':'amount'}             | known already
            {'metadata.amount':'amount'}      | known already
            {'time':null}                     | write outcome:time
            {'transfer:time':null}            | known already
            {'a':'b','b':'amount'}            | null or one of
            {'outcome:a':'time'}              | null or one of
            {'a':'amount=5'}                  | null or one of
            {'a':{'x':'amount'}}              | FIELD=VALUE
            {'a':{'x':{}}}                    | FIELD=VALUE
            {'a':{'x':null,'X':null}}         | each value once
            {'a':null,'a':'amount'}           | Duplicate
            {'a':true}                        | null, a field
            {'a':{}}                          | null, a field
            {'':null}                         | a name of 1 to 64
            {'bank:a':null}                   | a name of 1 to 64
            ['a']                             | an object
            'a'                               | an object
            """)
    void aDeclarationThatCouldMisleadIsRefused(String names, String detail) {
        var got = served.admin.post("/v1/rules", "{'field_names':" + names + "}");

        got.isProblem(400, detail);
        assertThat(got.body()).contains("field_names");
    }

    @Test
    void theRuleIsBounded() {
        var names = Caller.JSON.createObjectNode();
        for (int i = 0; names.toString().length() <= 32 << 10; i++) {
            names.putNull("%060d".formatted(i));
        }

        served.admin.post("/v1/rules", "{'field_names':" + names + "}").isProblem(400, "32 KiB");
    }

    @Test
    void theManualsNamesKeepTheirMeanings() throws IOException {
        declare(ofTheManual());

        var saved = saved("'ccy':'eur','status':'PENDING','beneficiary_country':'IR','fee_currency':'USD',"
                + "'time':'2027-01-05T10:00:00','timezone':'Asia/Tokyo'");

        assertThat(saved.payeeCountry()).isEqualTo("IR");
        assertThat(Times.format(saved.timeMicros())).isEqualTo("2027-01-05T01:00:00.000000Z");
        for (var field : List.of("'status':'rejected'", "'ccy':'USD'", "'exponent':2", "'reversed':true")) {
            served.admin.submit(transferWith(field)).isProblem(400, field.split("'", 3)[1]);
        }
    }

    @Test
    void soDoThoseOfItsOutcomes() throws IOException {
        var rejection = outcome("'outcome':'rejected','status':'RJCT','reject_reason':'AM05','rejected_amount':3");

        assertThat(rejection.get("reason")).isEqualTo("AM05");
        assertThat(rejection.get("amount")).isEqualTo("3");
        for (var field : List.of("'status':'RJCT'", "'status':'pending'", "'tz':'UTC'", "'duplicate_of':'T0'")) {
            assertThatThrownBy(() -> outcome("'outcome':'settled'," + field))
                    .hasMessageStartingWith(field.split("'", 3)[1]);
        }
    }

    private static JsonRow outcome(String fields) throws IOException {
        var json = Caller.quoted("{" + fields + "}").getBytes(UTF_8);
        var declared = new Declarations(FieldNames.checked(ofTheManual()), Declarations.Scope.OUTCOME);
        return new JsonRow(Schema.OUTCOME, declared).read(json, 0, json.length);
    }

    private void declareCountries() {
        declare("""
                {'to':'payee_country','into':'payee_country','value':'amount','land':{'Persien':'payee_country=IR'},
                 'creditor':null,'creditor.address.country':'payee_country','debtor.country':null}""");
    }

    private void declare(String json) {
        declare(served.node, json, 0);
    }

    private Transfer saved(String fields) {
        served.admin.submit(transferWith(fields)).ok();
        return served.node.transfers().getLast();
    }
}
