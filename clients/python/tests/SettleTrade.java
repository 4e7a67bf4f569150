// Uses the client that openapi-generator writes. The arguments are a node's URL, a token, and the JSON of one batch after another.

import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.BatchRequest;

public class SettleTrade {
    /** Prints the class of each batch's outcome and its receipt, and then parses the responses of the other reads. */
    public static void main(String[] arguments) throws Exception {
        var client = new ApiClient();
        client.updateBaseUri(arguments[0]);
        client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + arguments[1]));
        var api = new DefaultApi(client);
        var mapper = client.getObjectMapper();
        for (var index = 2; index < arguments.length; index++) {
            var result = api.submitBatch(mapper.readValue(arguments[index], BatchRequest.class), true, null, null).getResults().get(0);
            var outcomeClass = result.getOutcome().getActualInstance().getClass().getSimpleName();
            System.out.println(outcomeClass + " " + mapper.writeValueAsString(result.getReceipt()));
        }
        var height = api.getStatus(null).getFinalizedHeight();
        api.getBlock(height, null);
        api.getAccount("exchange", null, null);
        api.getDirectory(null);
        api.getFeedPage(height, null, null, null);
        api.getDiagnosis(null);
        api.getOverview(null, null);
        api.listEpochs(null, null);
    }
}
