use hinterland_api_types::*;
use hinterland_types::*;

use crate::harness::*;

#[tokio::test]
async fn list_of_accounts_verifies_only_if_it_is_complete_and_sums_to_zero() {
    let mut server = TestServer::start().await;
    let block = server.confirm_trade("exchange", "t");
    let response: AccountsResponse = server.get("/v1/accounts", "auditor").await.parse();
    let verify = |response: &AccountsResponse| {
        response.verify(server.fixture.chain.genesis(), block.header()).map_err(|e| e.to_string())
    };
    let directory = verify(&response).unwrap();
    let names = response.accounts.iter().map(|row| row.account.participant);
    assert!(names.eq(directory.participants().iter().map(|entry| entry.name)));
    assert_eq!(response.accounts[0].account.cash_balance, "-50".parse().unwrap());

    let alterations: [(fn(&mut AccountsResponse), _); 5] = [
        // The last account has a balance of zero, so the sum does not show its absence.
        (|response| _ = response.accounts.pop(), "accounts_root"),
        (|response| response.accounts.clear(), "accounts_root"),
        (|response| response.accounts.swap(0, 1), "accounts_root"),
        (|response| response.accounts[0].account.cash_balance.0 = i128::MIN, "accounts_root"),
        (|response| response.clearing_balance = Amount(1), "clearing_balance"),
    ];
    for (alter, expected) in alterations {
        let mut altered = response.clone();
        alter(&mut altered);
        let error = verify(&altered).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn participant_gets_its_account_with_the_directory_and_no_other_account() {
    let mut server = TestServer::start().await;
    let block = server.confirm_trade("exchange", "t");
    for subject in ["utility-000", "exchange"] {
        server.get("/v1/accounts", subject).await.assert_error(403, "forbidden", subject);
    }
    let answer = server.get("/v1/accounts/utility-000?with_directory=true", "utility-000").await;
    let AccountResponse { account, proof, directory, .. } = answer.parse();
    proof.verify_account(block.header(), &account).unwrap();
    directory.unwrap().verify(server.fixture.chain.genesis(), block.header()).unwrap();
}
