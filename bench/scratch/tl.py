import json,os,numpy as np
np.set_printoptions(linewidth=220)
R=[json.loads(l) for l in open(os.environ['TMPDIR']+'/e')]
R=[r for r in R if r[1]]; n=36
for k in range(0,len(R)-n,n):
    S=R[k:k+n]
    if S[0][10]!=R[k+n][10]: print(); continue
    E=np.array([r[6] for r in S],float); b=E[:,:,0].sum(0)/1e5; w=R[k+n][0]-S[0][0]; st=sum(r[3] for r in S)/2; c=E[:,:,1].sum(0)
    print('%5d wall %4.1f max %.1f (%2d) mean %.1f'%(S[0][2],1e3*w/st,1e3*b.max()/st,b.argmax(),1e3*b.mean()/st),sorted({r[5] for r in S}),'D'*sum(r[8] for r in S),'empty',np.where(c==0)[0],' '.join('%d:%d'%(i,x) for i,x in enumerate(E[:,:,2].mean(0)) if x>15))
