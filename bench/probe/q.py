from tl import *
A={}
for f in glob.glob(sys.argv[1]+'/node*/trace-1.xz'):
    a=ld(f); h=a[a[:,0]==0]
    if len(h): A[h[0][1]]=a
lo,hi=[int(x)*10**6 for x in sys.argv[2:4]]; H=np.zeros(9); Q=np.zeros(9); D=[]
for i,a in A.items():
    sp=a[(a[:,0]==1)&(a[:,8]>lo)&(a[:,9]<hi)]
    if not len(sp): continue
    n=(hi-lo)//20; run=np.zeros(n+1); q=np.zeros(n+1)
    np.add.at(run,(sp[:,8]-lo)//20,1); np.add.at(run,(sp[:,9]-lo)//20,-1); run=run.cumsum().clip(0,8).astype(int)
    np.add.at(q,((sp[:,6]-lo)//20).clip(0),1); np.add.at(q,(sp[:,8]-lo)//20,-1); q=q.cumsum()
    H+=np.bincount(run,minlength=9); Q+=np.bincount(run,q>0,minlength=9)
    s=a[(a[:,0]==6)&(a[:,1]>lo)&(a[:,1]<hi)]; L=[]
    for p in set(s[:,2].tolist())&set(A):
        b=A[p]; got={(r[3],r[4]):(r[1],r[5]) for r in b[(b[:,0]==2)&(b[:,2]==i)].tolist()}
        m=[(r[1],got[r[3],r[4]][0]-r[1],got[r[3],r[4]][1]) for r in s[s[:,2]==p].tolist() if (r[3],r[4]) in got]
        if m: m=np.array(m); m[:,1]-=m[:,1].min(); L.append(m)
    if L:
        m=np.concatenate(L); m=m[m[:,0].argsort()]; c=m[:,2].cumsum(); j=np.searchsorted(m[:,0],m[:,0]-4000); D.append(np.c_[c-c[j]+m[j,2],m[:,1]])
print('threads running %',(100*H/H.sum()).round(),'with a job queued %',(100*Q/H).round())
D=np.concatenate(D)
for a,b in((0,60),(60,150),(150,300),(300,500),(500,9999)):
    d=D[(D[:,0]>=a*1e3)&(D[:,0]<b*1e3),1]; print(a,b,len(d),np.percentile(d,[50,90,99]).round(-2)/1e3)
