//! Lookup of recorded payments by their references.

use hinterland_api_types::{
    MAX_LOOKUP_PAYMENTS, PaymentLookupRequest, PaymentLookupResponse, RecordedPayment,
};
use hinterland_types::PaymentRow;

use super::{ChainReader, check_min_height, convert_answer};
use crate::ReadError;
use crate::transport::{NodeError, Payload};

const PATH: &str = "/v1/clearing/payments/lookup";

impl ChainReader {
    /// Returns the payment that has a reference of each of `rows`. It needs the credentials of an operator
    /// or an auditor. The answer has no proof, and the ledger checks each row again when it records it.
    pub async fn find_recorded_payments(
        &self,
        rows: &[PaymentRow],
    ) -> Result<Vec<Option<RecordedPayment>>, ReadError> {
        let min_height = self.select_min_height().await?;
        let path = &format!("{PATH}?min_height={min_height}");
        let mut recorded = Vec::new();
        for rows in rows.chunks(MAX_LOOKUP_PAYMENTS) {
            let request = PaymentLookupRequest { payments: rows.to_vec() };
            let json = &bytes::Bytes::from(serde_json::to_vec(&request).expect("a row is JSON"));
            let query = |node| async move {
                let (transport, token) = (self.transport(), self.create_token());
                let body = transport
                    .send_request(node, path, token.as_ref(), Payload::Json(json.clone()))
                    .await?;
                let PaymentLookupResponse { height, payments } =
                    transport.decode_json(body).await?;
                check_min_height(height, min_height)?;
                match payments.len() == rows.len() {
                    true => Ok(payments),
                    false => Err(NodeError::from_malformed(
                        "payments has another length than the request",
                    )),
                }
            };
            recorded.extend(convert_answer(PATH, self.query_read_nodes(query).await)?);
        }
        Ok(recorded)
    }
}
