// Uses the client that openapi-generator writes for the gateway. The arguments are its URL, its token, and a trade in JSON.

import java.util.List;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Trade;

public class UseGateway {
    /** Prints the trade's status, the status of its repetition in bulk and its receipt, and then parses the responses of the reads. */
    public static void main(String[] arguments) throws Exception {
        var client = new ApiClient();
        client.updateBaseUri(arguments[0]);
        client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + arguments[1]));
        var api = new DefaultApi(client);
        var mapper = client.getObjectMapper();
        var trade = mapper.readValue(arguments[2], Trade.class);
        var submission = api.submitTrade(trade, "result", 60L, null, null);
        System.out.println(submission.getStatus());
        var bulk = api.submitBulk(List.of(trade), null, null, null, null, null, null, null, null, null, null, null, null);
        System.out.println(bulk.getSubmissions().get(0).getStatus());
        System.out.println(mapper.writeValueAsString(api.getSubmissionReceipt(submission.getId())));
        api.getTrade(trade.getBuyer(), trade.getSeller(), trade.getTradeId());
        api.getStatus();
        api.getAccount(null);
        api.getHeadroom(null);
        api.listObligations(null);
        api.listPositions(null);
        api.listOpenItems(null);
        api.listResults(null);
    }
}
